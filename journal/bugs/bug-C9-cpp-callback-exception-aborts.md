# An exception in the C++ `build_mutations` aborted the application

Model-written. Found by a model that tested the clients.

**How it showed.** `std::stoi` in the function ended the process with SIGABRT, despite the caller's `try`.

**Cause.** The function runs on the event loop thread, where nothing caught it.

**Fix.** `BlockingClient` treats the exception as the function's error, and rethrows it on the calling thread.

**Tests.** `ExceptionOfBuildMutationsReachesTheCaller`.

**Cost.** None.
