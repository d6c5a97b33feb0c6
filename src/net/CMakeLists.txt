add_twinstore_library(net twinstore_common Boost::headers Boost::json OpenSSL::SSL Threads::Threads)
