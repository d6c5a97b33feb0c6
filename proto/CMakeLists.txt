file(GLOB_RECURSE definitions CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.proto)
list(TRANSFORM definitions REPLACE "\\.proto$" ".pb.cc" OUTPUT_VARIABLE sources)
list(TRANSFORM definitions REPLACE "\\.proto$" ".pb.h" OUTPUT_VARIABLE headers)
add_custom_command(
  OUTPUT ${sources} ${headers}
  COMMAND protobuf::protoc --cpp_out=${CMAKE_CURRENT_BINARY_DIR} ${definitions}
  DEPENDS ${definitions}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_library(twinstore_proto STATIC ${sources})
target_include_directories(twinstore_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
target_link_libraries(twinstore_proto PUBLIC protobuf::libprotobuf)
