add_twinstore_library(client twinstore_net Boost::json Threads::Threads)
