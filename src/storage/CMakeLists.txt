add_twinstore_library(storage twinstore_disk PkgConfig::zstd)
