#pragma once

#include <functional>

namespace twinstore {

// If set, this thread calls it after each pread(). transient_read_test.cc replaces that function.
inline thread_local std::function<void()> read_hook;

}  // namespace twinstore
