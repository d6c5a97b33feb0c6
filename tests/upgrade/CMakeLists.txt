# The archived clusters have fixed addresses.
add_python_tests(upgrade LONG_TESTS "^test_rolling_upgrade[.]" LAUNCHER ${PROJECT_SOURCE_DIR}/tests/support/isolate-network)

# A later release for test_rolling_upgrade.py: the program twinstore, in which the files of next_release/ replace those
# of the same names. The linker takes no object from a library if it has that object's symbols already.
add_executable(twinstore-next next_release/author.cc next_release/version.cc $<TARGET_OBJECTS:twinstore>)
target_link_libraries(twinstore-next PRIVATE $<TARGET_PROPERTY:twinstore,LINK_LIBRARIES>)
add_dependencies(twinstore-next twinstore)
