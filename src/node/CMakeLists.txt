find_package(prometheus-cpp REQUIRED)
add_twinstore_library(node twinstore_feed twinstore_admission prometheus-cpp::core)

# ccache 4.7 does not notice a change of a file that #embed includes, so their hash is part of the command line.
file(GLOB web_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*.html ${PROJECT_SOURCE_DIR}/web/*.css
  ${PROJECT_SOURCE_DIR}/web/*.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_files})
foreach(web_file ${web_files})
  file(SHA256 ${web_file} file_hash)
  string(SHA256 web_hash "${web_hash}${file_hash}")
endforeach()
set_source_files_properties(dashboard.cc PROPERTIES COMPILE_DEFINITIONS TWINSTORE_WEB_HASH=${web_hash})
