#pragma once

#include <string>

namespace twinstore {

// A small value that a process keeps across restarts.
class StateFile {
 public:
  virtual ~StateFile() = default;
  // The value found at process start; empty if there was none.
  [[nodiscard]] virtual std::string load() const = 0;
  // Replaces the value atomically in the background. A crash may lose the latest calls.
  virtual void store(std::string value) = 0;
};

}  // namespace twinstore
