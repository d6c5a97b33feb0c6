pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
add_twinstore_library(etcd twinstore_controller twinstore_net Boost::json PkgConfig::zstd)
