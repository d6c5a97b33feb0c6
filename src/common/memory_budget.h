#pragma once

#include <memory>
#include <utility>

#include "common/ids.h"
#include "common/result.h"

namespace twinstore {

// Bounds the memory that one node holds for large requests and replies. Use it from the event loop only.
class MemoryBudget {
 public:
  static constexpr size_t kDefaultLimitBytes = size_t{512} << 20;
  // A reservation up to this size always succeeds. Admission control bounds the number of such requests.
  static constexpr size_t kSmallBytes = size_t{64} << 10;

  // A counter's larger reservation leaves a quarter of the budget to photos.
  static constexpr size_t kLargeBytes = size_t{8} << 20;

  // One request's part of the budget, returned on destruction. It may outlive the budget.
  class Reservation {
   public:
    Reservation() = default;
    Reservation(Reservation&& other) noexcept = default;
    Reservation& operator=(Reservation other) noexcept {
      std::swap(used_bytes_, other.used_bytes_);
      std::swap(limit_bytes_, other.limit_bytes_);
      std::swap(work_class_, other.work_class_);
      std::swap(bytes_, other.bytes_);
      return *this;
    }
    ~Reservation() { resize(0); }

    // Fails with kResourceExhausted, and keeps its size, if growing to `bytes` would exceed the limit.
    Result<> try_resize(size_t bytes) {
      if (bytes > std::max(bytes_, kSmallBytes) && *used_bytes_ - bytes_ + bytes > get_limit(bytes))
        return tl::unexpected(make_refusal());
      resize(bytes);
      return {};
    }

    // For memory that is already in use, or whose request can no longer be refused.
    void resize(size_t bytes) {
      if (used_bytes_) *used_bytes_ += bytes - std::exchange(bytes_, bytes);
    }

   private:
    friend class MemoryBudget;

    // On the use by all reservations. Each priority has room that the lower ones cannot take.
    [[nodiscard]] size_t get_limit(size_t bytes) const {
      if (work_class_ == WorkClass::kCounter)
        return bytes > kLargeBytes ? limit_bytes_ / 4 * 3 : limit_bytes_;
      return work_class_ == WorkClass::kBatch ? limit_bytes_ / 16 * 9 : limit_bytes_ / 2;
    }

    std::shared_ptr<size_t> used_bytes_;
    size_t limit_bytes_ = 0;
    WorkClass work_class_ = WorkClass::kCounter;
    size_t bytes_ = 0;
  };

  explicit MemoryBudget(size_t limit_bytes = kDefaultLimitBytes) : limit_bytes_(limit_bytes) {}

  static Error make_refusal() {
    constexpr uint32_t kRetryDelayMs = 200;
    return {ErrorCode::kResourceExhausted, "the memory for large requests and replies is in use",
            kRetryDelayMs};
  }

  // The reservation is empty.
  [[nodiscard]] Reservation make_reservation(WorkClass work_class) const {
    Reservation reservation;
    reservation.used_bytes_ = used_bytes_;
    reservation.limit_bytes_ = limit_bytes_;
    reservation.work_class_ = work_class;
    return reservation;
  }

 private:
  const size_t limit_bytes_;
  const std::shared_ptr<size_t> used_bytes_ = std::make_shared<size_t>(0);
};

}  // namespace twinstore
