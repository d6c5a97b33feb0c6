#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <utility>

namespace twinstore {

// Tells when every read and snapshot that began before some moment has ended. Thread-safe.
class ReadPins {
 public:
  using Ticket = uint64_t;

  // Create it before the read begins.
  class Pin {
   public:
    explicit Pin(ReadPins& pins) : pins_(pins) {
      const std::lock_guard lock(pins_.mutex_);
      position_ = pins_.tickets_.insert(pins_.tickets_.end(), pins_.next_ticket_++);
    }
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() {
      const std::lock_guard lock(pins_.mutex_);
      pins_.tickets_.erase(position_);
    }

   private:
    ReadPins& pins_;
    std::set<Ticket>::iterator position_;
  };

  [[nodiscard]] Ticket get_next_ticket() const {
    const std::lock_guard lock(mutex_);
    return next_ticket_;
  }
  [[nodiscard]] bool has_pin_before(Ticket ticket) const {
    const std::lock_guard lock(mutex_);
    return !tickets_.empty() && *tickets_.begin() < ticket;
  }

 private:
  mutable std::mutex mutex_;
  std::set<Ticket> tickets_;
  Ticket next_ticket_ = 0;
};

}  // namespace twinstore
