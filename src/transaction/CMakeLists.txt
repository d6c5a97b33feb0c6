add_twinstore_library(transaction twinstore_replication absl::btree absl::node_hash_map
  SUBDIRECTORIES direct partner snapshot staging)
target_link_libraries(twinstore_transaction PRIVATE PkgConfig::zstd)
