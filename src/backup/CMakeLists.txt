find_package(CURL REQUIRED)
find_package(pugixml REQUIRED)
add_twinstore_library(backup twinstore_import twinstore_cluster absl::flat_hash_set absl::time)
target_link_libraries(twinstore_backup PRIVATE
  CURL::libcurl pugixml::pugixml OpenSSL::Crypto PkgConfig::zstd PkgConfig::rocksdb)
