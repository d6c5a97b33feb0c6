add_twinstore_library(common twinstore_proto fmt::fmt spdlog::spdlog absl::flat_hash_map absl::inlined_vector absl::strings PkgConfig::xxhash)
target_link_libraries(twinstore_common PRIVATE tomlplusplus::tomlplusplus)
target_link_libraries(twinstore_common PRIVATE absl::time Boost::json OpenSSL::Crypto)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS TWINSTORE_VERSION="${PROJECT_VERSION}")
