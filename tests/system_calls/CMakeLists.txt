# A program of its own, because it replaces functions of the C library.
add_twinstore_test(system_calls twinstore_node twinstore_storage twinstore_net PROPERTIES COST 5)
target_sources(system_calls_test PRIVATE ../storage/store_fixture.cc ../storage/database_fixture.cc)
