# C71: the installed C++ library could not be linked into a shared library

Model-written. Found by a model that tested the clients. Fixed.

**Shown.** Linking `Twinstore::client` into a `SHARED` target failed with "recompile with -fPIC".

**Cause.** The static libraries were compiled for executables only.

**Fix.** The four installed libraries have `POSITION_INDEPENDENT_CODE`. The server links them too; the effect on its speed was not measured.

**Test.** `packaging.client_links_into_shared_library` links all their objects into a shared library.
