# A line of scripts.txt has a bug's id in the README's known issues, and the script that shows it.
# "--strict" follows if the script is deterministic.
file(STRINGS scripts.txt lines)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS scripts.txt)
foreach(line ${lines})
  separate_arguments(fields UNIX_COMMAND ${line})
  list(POP_FRONT fields bug_id name)
  add_test(NAME known_issue.${bug_id}.${name} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} COMMAND python3
    ${CMAKE_CURRENT_SOURCE_DIR}/expect_failure.py ${fields} ${CMAKE_CURRENT_SOURCE_DIR}/${name}.py)
  set_tests_properties(known_issue.${bug_id}.${name} PROPERTIES
    LABELS known-issue SKIP_RETURN_CODE 77 PROCESSORS 2 TIMEOUT 600)
  if(name MATCHES "^overload/")
    # These pin their labs to the same CPUs.
    set_tests_properties(known_issue.${bug_id}.${name} PROPERTIES RESOURCE_LOCK pinned_cpus COST 1)
  endif()
endforeach()
