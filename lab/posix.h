#pragma once

#include <netinet/in.h>
#include <unistd.h>

#include <cstdint>
#include <utility>

#include "common/result.h"

namespace twinstore {

// Owns a file descriptor; -1 means none.
class Descriptor {
 public:
  explicit Descriptor(int value = -1) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    if (is_open()) close(value_);
  }

  [[nodiscard]] int get() const { return value_; }
  [[nodiscard]] bool is_open() const { return value_ >= 0; }

 private:
  int value_;
};

// An error that names `operation` and the current errno.
tl::unexpected<Error> make_errno_error(std::string_view operation);

sockaddr_in make_loopback_address(uint16_t port);
// A non-blocking TCP listener on 127.0.0.1. With `port` 0 the kernel chooses.
Result<Descriptor> listen_on_loopback(uint16_t port);

}  // namespace twinstore
