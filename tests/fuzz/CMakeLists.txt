# libFuzzer programs, built on request: cmake --build build/asan --target peer_frame_fuzzer
add_executable(peer_frame_fuzzer EXCLUDE_FROM_ALL peer_frame_fuzzer.cc ${PROJECT_SOURCE_DIR}/src/net/frame_decoder.cc)
target_compile_options(peer_frame_fuzzer PRIVATE -fsanitize=fuzzer)
target_link_options(peer_frame_fuzzer PRIVATE -fsanitize=fuzzer)
target_link_libraries(peer_frame_fuzzer PRIVATE twinstore_common)
