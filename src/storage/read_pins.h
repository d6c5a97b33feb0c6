#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <utility>

#include "storage/disk_store.h"

namespace twinstore {

// Tells when every read and snapshot that began before some moment has ended. Thread-safe.
class ReadPins {
 public:
  using Ticket = uint64_t;

  // A pin without a space protects all spaces.
  using Entries = std::set<std::pair<std::optional<CellSpace>, Ticket>>;

  // Create it before the read begins. With `space`, the read must not open the value files of another.
  class Pin {
   public:
    explicit Pin(ReadPins& pins, std::optional<CellSpace> space = std::nullopt) : pins_(pins) {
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
  [[nodiscard]] bool has_pin_before(Ticket ticket) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(entries_, [&](const auto& entry) { return entry.second < ticket; });
  }
  // Ignores the pins of other spaces.
  [[nodiscard]] bool has_pin_before(Ticket ticket, CellSpace space) const {
    const std::lock_guard lock(mutex_);
    return has_entry_before(ticket, std::nullopt) || has_entry_before(ticket, space);
  }

 private:
  [[nodiscard]] bool has_entry_before(Ticket ticket, std::optional<CellSpace> space) const {
    const auto oldest = entries_.lower_bound({space, 0});
    return oldest != entries_.end() && oldest->first == space && oldest->second < ticket;
  }

  mutable std::mutex mutex_;
  Entries entries_;
  Ticket next_ticket_ = 0;
};

}  // namespace twinstore
