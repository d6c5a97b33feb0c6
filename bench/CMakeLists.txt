pkg_check_modules(bench_clients REQUIRED IMPORTED_TARGET grpc++ libpq)
add_twinstore_library(bench twinstore_workload twinstore_lab_link PkgConfig::bench_clients)
add_executable(twinstore-bench main.cc)
target_link_libraries(twinstore-bench PRIVATE twinstore_bench twinstore_allocator)
