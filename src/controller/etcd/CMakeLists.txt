add_twinstore_library(etcd twinstore_controller twinstore_net Boost::json)
