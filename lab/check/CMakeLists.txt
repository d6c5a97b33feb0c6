add_twinstore_library(check twinstore_common Boost::json)
