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

# Regression tests of C72 to C75, C77, C78 and N32, which share the lab of the scripts above.
foreach(name other_offices_failure_hides_commit reader_lookup_returns_wrong_outcome
    conflict_skips_committed_round narrower_token_applies_again concurrent_calls_ignore_live_url
    released_rerun_skips_commit_after_lookup used_connection_prevents_probes)
  add_test(NAME regression.${name} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known/${name}.py)
  set_tests_properties(regression.${name} PROPERTIES PROCESSORS 2 TIMEOUT 600)
endforeach()

# The regression test of C76's fixed case.
add_test(NAME regression.unrelated_commit_gets_other_tokens_failure WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known/unrelated_commit_is_refused.py --allow-refusal)
set_tests_properties(regression.unrelated_commit_gets_other_tokens_failure PROPERTIES PROCESSORS 2 TIMEOUT 600)

# The regression test of S28's fixed case.
add_test(NAME regression.finished_scan_delays_space_return WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/transactions/finished_scan_delays_space_return.py)
set_tests_properties(regression.finished_scan_delays_space_return PROPERTIES PROCESSORS 2 TIMEOUT 600)

# The regression test of B56.
add_test(NAME regression.history_omits_changes_after_gap WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known/history_omits_changes_after_gap.py)
set_tests_properties(regression.history_omits_changes_after_gap PROPERTIES PROCESSORS 2 TIMEOUT 600)

# The regression tests of B57.
foreach(resource blocks inodes)
  add_test(NAME regression.full_directory_blocks_follower.${resource} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known/full_directory_blocks_follower.py --${resource})
  set_tests_properties(regression.full_directory_blocks_follower.${resource} PROPERTIES PROCESSORS 2 TIMEOUT 600)
endforeach()

# The regression tests of B59 and B60.
foreach(name retention_ignores_damaged_segment full_directory_expires_restored_moment)
  add_test(NAME regression.${name} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known/${name}.py)
  set_tests_properties(regression.${name} PROPERTIES PROCESSORS 2 TIMEOUT 600)
endforeach()

# B60 after a feed backlog. Its set-up fails, with exit code 2, if a command ends before its SIGKILL.
add_test(NAME regression.backlog_expires_restored_moment WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known/backlog_expires_restored_moment.py)
set_tests_properties(regression.backlog_expires_restored_moment PROPERTIES SKIP_RETURN_CODE 2 PROCESSORS 2 TIMEOUT 600)

# The regression tests of B61.
foreach(object chunk selected-segment first-segment)
  add_test(NAME regression.lost_object_changes_undo_scope.${object} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known/lost_object_changes_undo_scope.py --${object})
  set_tests_properties(regression.lost_object_changes_undo_scope.${object} PROPERTIES PROCESSORS 2 TIMEOUT 600)
endforeach()

# The regression test of B43's fixed case needs the programs of 0.2.0.
if(DEFINED ENV{TWINSTORE_RELEASED_BIN})
  add_test(NAME released.moment_in_released_restore WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known/moment_in_released_restore_refuses_resends.py)
  set_tests_properties(released.moment_in_released_restore PROPERTIES
    ENVIRONMENT TWINSTORE_RELEASED_BIN=$ENV{TWINSTORE_RELEASED_BIN} TIMEOUT 600)
endif()
