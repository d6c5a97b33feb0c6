#include "lab/workload/payload.h"

#include <xxhash.h>

#include <cstring>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

uint64_t compute_checksum(std::string_view key, std::string_view payload) {
  return XXH3_64bits_withSeed(payload.data() + kWordBytes, payload.size() - kWordBytes,
                              XXH3_64bits(key.data(), key.size()));
}

}  // namespace

std::string make_payload(std::string_view key, uint64_t seed, size_t size) {
  TWINSTORE_CHECK(size >= kMinPayloadBytes);
  std::string payload(size + kWordBytes, '\0');
  const uint64_t key_seed = XXH3_64bits_withSeed(key.data(), key.size(), seed);
  for (size_t offset = kWordBytes; offset < size; offset += kWordBytes) {
    const uint64_t word = XXH3_64bits_withSeed(&offset, sizeof(offset), key_seed);
    std::memcpy(&payload[offset], &word, kWordBytes);
  }
  payload.resize(size);
  const uint64_t checksum = compute_checksum(key, payload);
  std::memcpy(payload.data(), &checksum, kWordBytes);
  return payload;
}

bool is_valid_payload(std::string_view key, std::string_view payload) {
  if (payload.size() < kMinPayloadBytes) return false;
  const uint64_t checksum = compute_checksum(key, payload);
  return std::memcmp(payload.data(), &checksum, kWordBytes) == 0;
}

}  // namespace twinstore
