#include "bench/value_checker.h"

#include <cstring>
#include <random>

#include "lab/workload/payload.h"

namespace twinstore {
namespace {

constexpr size_t kWriteRingSize = size_t{1} << 24;

// A value is the write id followed by a payload. The payload's checksum covers the key and the id.
std::string make_payload_key(uint32_t key, uint64_t write_id) {
  return std::to_string(key).append(reinterpret_cast<const char*>(&write_id), sizeof(write_id));
}

uint64_t get_write_id(std::string_view value) {
  uint64_t write_id = 0;
  std::memcpy(&write_id, value.data(), sizeof(write_id));
  return write_id;
}

}  // namespace

ValueChecker::ValueChecker(uint32_t key_count, size_t value_bytes)
    : value_bytes_(value_bytes),
      first_write_id_(uint64_t{std::random_device()()} << 31),
      next_write_id_(first_write_id_),
      write_ends_(kWriteRingSize),
      freshness_bounds_(key_count),
      replaced_write_ids_(key_count) {}

uint64_t ValueChecker::begin_write() {
  const uint64_t write_id = next_write_id_++;
  write_ends_[write_id % kWriteRingSize] = Time::max();
  return write_id;
}

std::string ValueChecker::make_value(uint32_t key, uint64_t write_id) const {
  return std::string(reinterpret_cast<const char*>(&write_id), sizeof(write_id)) +
         make_payload(make_payload_key(key, write_id), 0, value_bytes_ - sizeof(write_id));
}

void ValueChecker::acknowledge_write(uint64_t write_id, const std::vector<uint32_t>& keys, Time start,
                                     Time end) {
  write_ends_[write_id % kWriteRingSize] = end;
  for (const uint32_t key : keys) {
    Time bound = freshness_bounds_[key];
    while (bound < start && !freshness_bounds_[key].compare_exchange_weak(bound, start)) {
    }
  }
}

bool ValueChecker::is_valid_value(uint32_t key, std::string_view value, Time freshness_bound) const {
  if (value.size() != value_bytes_) return false;
  const uint64_t write_id = get_write_id(value);
  if (!is_valid_payload(make_payload_key(key, write_id), value.substr(sizeof(write_id)))) return false;
  const bool is_own_write = write_id >= first_write_id_ && write_id < next_write_id_;
  return (is_own_write ? write_ends_[write_id % kWriteRingSize].load() : Time{}) >= freshness_bound;
}

bool ValueChecker::record_replacement(uint32_t key, std::string_view value) {
  const uint64_t write_id = get_write_id(value);
  return replaced_write_ids_[key].exchange(write_id) != write_id;
}

}  // namespace twinstore
