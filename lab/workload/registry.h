#pragma once

#include <functional>
#include <random>
#include <string>
#include <vector>

#include "lab/workload/spec.h"
#include "lab/workload/zipf_distribution.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// The keyspace that is spread over both sites.
inline constexpr std::string_view kStatewideKeyspace = "state";

struct Office {
  uint32_t index = 0;
  // Index into the site names.
  uint32_t site = 0;
  uint32_t counter_count = 1;
  // Its fraction of all arrivals.
  double share = 0;
};

// Offices alternate between the sites, largest first.
std::vector<Office> make_offices(const WorkloadSpec& spec, size_t site_count);

struct PlannedWrite {
  enum class Kind : uint8_t { kPut, kDelete, kAdd, kReturningAdd };
  Kind kind = Kind::kPut;
  std::string key;
  // The size of a put in bytes, or the delta of an add.
  int64_t amount = 0;
};

// Reads `read_keys`, then commits `writes` on condition that none of those records changed.
struct TransactionPlan {
  std::vector<std::string> read_keys;
  std::vector<PlannedWrite> writes;
};

// The values of the puts depend on `transaction_id`, so that a read identifies its writer. The outcome key is
// that of the first write, and `writes` must not be empty.
v1::CommitRequest build_commit_request(const std::string& transaction_id,
                                       const std::vector<PlannedWrite>& writes);

bool is_photo_key(std::string_view key);
// Whether the registry stores an integer under `key`; it stores a payload under every other.
bool is_integer_key(std::string_view key);

// Draws the registry's transactions. The sequence depends only on the arguments of the constructor and the
// calls.
class RegistryGenerator {
 public:
  // Each site has a keyspace of the same name. Generators of one run have distinct `stream_index` values.
  RegistryGenerator(const WorkloadSpec& spec, std::vector<std::string> sites, uint32_t stream_index);

  TransactionPlan plan_counter_transaction(const Office& office);
  TransactionPlan plan_batch_renewal(const Office& office);
  std::vector<std::string> plan_lookup(const Office& office);
  v1::ScanRequest plan_report(const Office& office);
  // Puts that total at least `spec.preload_bytes`.
  std::vector<PlannedWrite> plan_preload();

 private:
  [[nodiscard]] std::string make_key(std::string_view keyspace, std::string_view table, const auto& id) const;
  // Customer c, and the vehicle with the same number, belong to site c % site count.
  [[nodiscard]] std::string make_customer_key(std::string_view table, uint64_t customer) const;
  uint64_t draw_integer(uint64_t minimum, uint64_t maximum);
  bool draw_boolean(double probability);
  uint64_t draw_customer(uint32_t site);
  uint32_t draw_site(const Office& office);
  // A put of the size that is typical of `key`'s table.
  PlannedWrite plan_put(std::string key);
  void plan_card(TransactionPlan& plan, std::string_view table, uint64_t customer);

  WorkloadSpec spec_;
  std::vector<std::string> sites_;
  uint32_t stream_index_;
  std::mt19937_64 random_;
  std::discrete_distribution<int> kinds_;
  ZipfDistribution lookup_ranks_;
  uint64_t serial_number_ = 0;
  // A ring of keys that recent transactions write. Lookups favour them, which exposes stale reads.
  std::vector<std::string> recent_keys_;
};

}  // namespace twinstore
