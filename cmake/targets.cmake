# Builds the .cc files of the current directory, except main.cc, as library twinstore_<name>.
# The remaining arguments are its dependencies.
function(add_twinstore_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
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
  target_link_libraries(twinstore_${name} ${scope} ${ARGN})
endfunction()
