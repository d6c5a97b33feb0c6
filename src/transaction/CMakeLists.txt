add_twinstore_library(transaction twinstore_replication absl::btree absl::node_hash_map
  SUBDIRECTORIES partner snapshot staging)
