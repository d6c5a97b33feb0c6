add_twinstore_test(api twinstore_backup twinstore_client twinstore_controller twinstore_node)

# Each of these drives the programs and client libraries as a user would; most start a lab cluster.
file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
foreach(script ${scripts})
  cmake_path(GET script STEM name)
  add_test(NAME api.${name} COMMAND python3 ${script} --verbose)
  set_tests_properties(api.${name} PROPERTIES TIMEOUT 600 PROCESSORS 4 ENVIRONMENT_MODIFICATION
    "PATH=path_list_prepend:${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PATH=path_list_append:${PROJECT_SOURCE_DIR}/build/seaweedfs/bin;PYTHONPATH=set:${PROJECT_SOURCE_DIR}/clients/python")
endforeach()
# Its 40 client processes and gigabytes of replies would disturb other labs.
set_tests_properties(api.test_resource_limits PROPERTIES RUN_SERIAL TRUE)
