# A line of scripts.txt has the id of an open bug, and the script that shows it. A test passes only if its bug shows.
# Most need a race or an overload, so only `make known-issues` runs them.
# overwrites_fill_disks.py (S8) and returning_site_fills_disks.py (S34) print OK, and take too long for tests/regression.
# hot_key_refuses_other_commits.py (IS4) and office_flood.py (IS7) print OK, and depend on the machine's speed.
# xfs_preallocation_hides_freed_space.py (OT3) prints OK too, and needs root.
# Run them by hand: PYTHONPATH=tests/support python3 tests/known_issues/SCRIPT.py
file(STRINGS scripts.txt lines)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS scripts.txt)
foreach(line ${lines})
  separate_arguments(fields UNIX_COMMAND ${line})
  list(POP_FRONT fields bug_id script)
  cmake_path(GET script FILENAME name)
  add_script_test(known_issue.${bug_id}.${name} ${script}.py CONFIGURATIONS known-issues)
  set_tests_properties(known_issue.${bug_id}.${name} PROPERTIES PASS_REGULAR_EXPRESSION "(^|\n)BUG\n")
  if(name MATCHES "^surge_")
    # These pin their labs to the same CPUs.
    set_tests_properties(known_issue.${bug_id}.${name} PROPERTIES RESOURCE_LOCK pinned_cpus)
  endif()
endforeach()
