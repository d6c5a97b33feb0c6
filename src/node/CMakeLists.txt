find_package(prometheus-cpp REQUIRED)
add_twinstore_library(node twinstore_transaction twinstore_admission prometheus-cpp::core)
