# Builds the .cc files of the current directory, except main.cc, as library twinstore_<name>.
# The remaining arguments are its dependencies, and then the SUBDIRECTORIES that belong to it. It includes
# src/upgrade/<name>, whose readers of old formats both call it and are called by it.
function(add_twinstore_library name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" SUBDIRECTORIES)
  list(TRANSFORM ARG_SUBDIRECTORIES APPEND /*.cc)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${ARG_SUBDIRECTORIES} ${PROJECT_SOURCE_DIR}/src/upgrade/${name}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  if(sources)
    add_library(twinstore_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(twinstore_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(twinstore_${name} ${scope}
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src> $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}>)
  target_link_libraries(twinstore_${name} ${scope} ${ARG_UNPARSED_ARGUMENTS})
endfunction()
