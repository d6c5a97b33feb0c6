pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET GLOBAL rocksdb)
add_twinstore_library(disk twinstore_common Boost::json PkgConfig::rocksdb Threads::Threads)
