add_twinstore_library(cluster twinstore_common PkgConfig::zstd)
