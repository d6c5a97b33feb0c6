# A script that runs in every build. It rewrites OUTPUT only if the commit of SOURCE_DIRECTORY has changed.
set(suffix "")
if(EXISTS ${SOURCE_DIRECTORY}/.git)
  execute_process(COMMAND git describe --always --dirty=.modified --abbrev=10 --exclude=*
    WORKING_DIRECTORY ${SOURCE_DIRECTORY} OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
  if(commit)
    set(suffix "+${commit}")
  endif()
endif()
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT "const char* twinstore_get_version_suffix(void) { return \"${suffix}\"; }\n")
