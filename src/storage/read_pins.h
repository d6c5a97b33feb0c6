#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <utility>

#include "storage/disk_store.h"

namespace twinstore {

// Tells when every read and snapshot that began before some moment has ended. Thread-safe.
class ReadPins {
 public:
  using Ticket = uint64_t;

  using Entries = std::set<std::pair<CellSpace, Ticket>>;

  // Create it before the read begins. The read must not open the value files of another space.
  class Pin {
   public:
    Pin(ReadPins& pins, CellSpace space) : pins_(pins) {
      const std::lock_guard lock(pins_.mutex_);
      position_ = pins_.entries_.emplace(space, pins_.next_ticket_++).first;
    }
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() {
      const std::lock_guard lock(pins_.mutex_);
      pins_.entries_.erase(position_);
    }

   private:
    ReadPins& pins_;
    Entries::iterator position_;
  };

  [[nodiscard]] Ticket get_next_ticket() const {
    const std::lock_guard lock(mutex_);
    return next_ticket_;
  }
  [[nodiscard]] bool has_pin_before(Ticket ticket, CellSpace space) const {
    const std::lock_guard lock(mutex_);
    const auto oldest = entries_.lower_bound({space, 0});
    return oldest != entries_.end() && oldest->first == space && oldest->second < ticket;
  }

 private:
  mutable std::mutex mutex_;
  Entries entries_;
  Ticket next_ticket_ = 0;
};

}  // namespace twinstore
