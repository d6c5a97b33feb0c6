# Each script reproduces a fixed bug on a lab cluster. It runs once, or once with each option in SCRIPT_options.
set(full_directory_blocks_follower_options blocks inodes)

set(emptied_disk_keeps_value_repairable_options remount declare-lost)

set(outdated_damaged_value_is_harmless_options stale-copy scan)

set(mixed_load_fills_disks_options seed-1)

set(outvoted_copy_answers_options cut-off owner-change rebuilt)

set(lost_object_changes_undo_scope_options chunk selected-segment first-segment)

file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.py)

foreach(script ${scripts})
  cmake_path(GET script STEM name)
  foreach(option ${${name}_options})
    add_script_test(regression.${name}.${option} ${script} --${option})
  endforeach()
  if(NOT ${name}_options)
    add_script_test(regression.${name} ${script})
  endif()
endforeach()
