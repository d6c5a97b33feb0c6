#pragma once

#include <functional>
#include <string>

namespace twinstore {

// While it exists, `handler` precedes each call of the C library, on any thread, that accesses a file under
// `directory`. It gets the function's name and the file's path, and returns the errno with which the call
// fails, or 0. Its calls do not overlap.
class SystemCallHook {
 public:
  using Handler = std::function<int(const std::string& function, const std::string& path)>;

  SystemCallHook(const std::string& directory, Handler handler);
  SystemCallHook(const SystemCallHook&) = delete;
  SystemCallHook& operator=(const SystemCallHook&) = delete;
  ~SystemCallHook();

  // Until the hook is destroyed, statvfs() reports no free space. The handler may call this.
  static void exhaust_free_space();
};

}  // namespace twinstore
