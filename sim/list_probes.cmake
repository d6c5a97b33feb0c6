# Usage: cmake -DOUTPUT=FILE -DSOURCES=LIST -P list_probes.cmake
# Writes the name of each TWINSTORE_PROBE in SOURCES to OUTPUT, as the elements of an initializer list.
foreach(source ${SOURCES})
  file(READ ${source} text)
  string(REGEX MATCHALL "TWINSTORE_PROBE\\([ \n]*\"[^\"]+\"\\)" probes "${text}")
  list(APPEND names ${probes})
endforeach()
list(TRANSFORM names REPLACE "^[^\"]+(\".+\")\\)$" "\\1")
list(REMOVE_DUPLICATES names)
list(JOIN names ",\n" content)
file(WRITE ${OUTPUT} "${content}\n")
