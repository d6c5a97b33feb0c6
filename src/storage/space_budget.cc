#include "storage/space_budget.h"

#include <algorithm>
#include <array>

namespace twinstore {
namespace {

// By SpaceUse: the share of the capacity that it leaves free. The controller calls a disk full at 5%, so
// these apply only to bursts that outrun its reports, and to a disk that has lost capacity.
constexpr std::array kFreePerMille = {20, 8, 3};
static_assert(std::ranges::is_sorted(kFreePerMille, std::greater()));
constexpr int kLowPerMille = 100;
// A larger disk leaves no more free than one of this size. Releasing its reserve then still permits
// deletions.
constexpr uint64_t kMaxScaledBytes = uint64_t{100} << 30;

}  // namespace

Result<> SpaceBudget::measure_capacity() {
  // Files that are written or deleted meanwhile must not count as capacity.
  const uint64_t used_bytes = disk_.get_used_bytes();
  return disk_.measure_free_space().map([&](uint64_t free_bytes) {
    measured_bytes_ = std::min(used_bytes, disk_.get_used_bytes()) + free_bytes;
  });
}

uint64_t SpaceBudget::get_physical_bytes() const {
  const uint64_t injected_bytes = disk_.get_faults().capacity_bytes;
  return std::min(measured_bytes_.load(), injected_bytes == 0 ? UINT64_MAX : injected_bytes);
}

uint64_t SpaceBudget::get_capacity_bytes() const {
  return std::min(get_physical_bytes(), max_capacity_bytes_);
}

int64_t SpaceBudget::compute_balance(SpaceUse use) const {
  const uint64_t physical_bytes = get_physical_bytes();
  const uint64_t capacity_bytes = std::min(physical_bytes, max_capacity_bytes_);
  const uint64_t free_bytes =
      std::min(capacity_bytes, kMaxScaledBytes) / 1000 * kFreePerMille.at(static_cast<size_t>(use));
  // Read first: a write moves its bytes from here to the files.
  const int64_t reserved_bytes = reserved_bytes_;
  return static_cast<int64_t>((use == SpaceUse::kGrowth ? capacity_bytes : physical_bytes) - free_bytes) -
         reserved_bytes - static_cast<int64_t>(disk_.get_used_bytes());
}

bool SpaceBudget::is_low() const {
  return get_room(SpaceUse::kGrowth) < get_capacity_bytes() / 1000 * kLowPerMille;
}

bool SpaceBudget::try_write(SpaceUse use, uint64_t byte_count, absl::FunctionRef<void()> write) {
  add_reserved_bytes(static_cast<int64_t>(byte_count));
  const bool fits = compute_balance(use) >= 0;
  if (fits) write();
  add_reserved_bytes(-static_cast<int64_t>(byte_count));
  return fits;
}

}  // namespace twinstore
