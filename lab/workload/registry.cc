#include "lab/workload/registry.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "lab/workload/payload.h"

namespace twinstore {
namespace {

using WriteKind = PlannedWrite::Kind;

constexpr size_t kRecentKeyCount = 64;
constexpr double kRecentLookupFraction = 0.3;
constexpr double kLedgerLookupFraction = 0.01;
constexpr uint32_t kReportPageRecords = 500;
// The tables that preload fills for each customer.
constexpr std::array<std::string_view, 4> kCustomerTables = {"customer", "license", "vehicle",
                                                             "registration"};

// A key is KEYSPACE/RUN_ID/TABLE/ID.
std::string_view get_table_name(std::string_view key) {
  key = key.substr(0, key.rfind('/'));
  return key.substr(key.rfind('/') + 1);
}

}  // namespace

std::vector<Office> make_offices(const WorkloadSpec& spec, size_t site_count) {
  std::vector<Office> offices;
  double total_weight = 0;
  for (uint32_t index = 0; index < spec.office_count; ++index) {
    const double weight = std::pow(index + 1, -spec.office_skew);
    offices.push_back({.index = index, .site = static_cast<uint32_t>(index % site_count), .share = weight});
    total_weight += weight;
  }
  for (Office& office : offices) {
    office.share /= total_weight;
    office.counter_count = std::max<uint32_t>(1, std::lround(office.share * spec.connection_count));
  }
  return offices;
}

v1::CommitRequest build_commit_request(const std::string& transaction_id,
                                       const std::vector<PlannedWrite>& writes) {
  v1::CommitRequest request;
  request.set_transaction_id(transaction_id);
  request.set_outcome_key(writes.at(0).key);
  request.set_attempt(1);
  const uint64_t seed = XXH3_64bits(transaction_id.data(), transaction_id.size());
  for (const PlannedWrite& write : writes) {
    v1::Mutation& mutation = *request.add_mutations();
    mutation.set_key(write.key);
    if (write.kind == WriteKind::kPut) {
      mutation.mutable_put()->set_data(make_payload(write.key, seed, write.amount));
    } else if (write.kind == WriteKind::kDelete) {
      mutation.mutable_delete_();
    } else {
      mutation.mutable_add()->set_delta(write.amount);
      mutation.mutable_add()->set_return_value(write.kind == WriteKind::kReturningAdd);
    }
  }
  return request;
}

bool is_photo_key(std::string_view key) { return get_table_name(key) == "photo"; }

bool is_integer_key(std::string_view key) {
  const std::string_view table = get_table_name(key);
  return table == "ledger" || table == "plate-stock" || table == "sequence";
}

RegistryGenerator::RegistryGenerator(const WorkloadSpec& spec, std::vector<std::string> sites,
                                     uint32_t stream_index)
    : spec_(spec),
      sites_(std::move(sites)),
      stream_index_(stream_index),
      random_(XXH3_64bits_withSeed(&stream_index, sizeof(stream_index), spec.seed)),
      kinds_(spec.mix.begin(), spec.mix.end()),
      lookup_ranks_(spec.customer_count / sites_.size(), spec.lookup_skew) {}

std::string RegistryGenerator::make_key(std::string_view keyspace, std::string_view table,
                                        const auto& id) const {
  return fmt::format("{}/{}/{}/{}", keyspace, spec_.run_id, table, id);
}

std::string RegistryGenerator::make_customer_key(std::string_view table, uint64_t customer) const {
  return make_key(sites_[customer % sites_.size()], table, customer);
}

uint64_t RegistryGenerator::draw_integer(uint64_t minimum, uint64_t maximum) {
  return std::uniform_int_distribution<uint64_t>(minimum, maximum)(random_);
}

bool RegistryGenerator::draw_boolean(double probability) {
  return std::bernoulli_distribution(probability)(random_);
}

uint64_t RegistryGenerator::draw_customer(uint32_t site) {
  return draw_integer(0, spec_.customer_count / sites_.size() - 1) * sites_.size() + site;
}

uint32_t RegistryGenerator::draw_site(const Office& office) {
  return (office.site + draw_boolean(spec_.cross_site_fraction)) % sites_.size();
}

PlannedWrite RegistryGenerator::plan_put(std::string key) {
  const std::string_view table = get_table_name(key);
  std::pair<double, double> bounds(200, 800);
  if (table == "photo") bounds = {spec_.min_photo_bytes, spec_.max_photo_bytes};
  if (table == "title") bounds = {500, 4000};
  if (table == "receipt" || table == "audit" || table == "plate" || table == "hold") bounds = {100, 250};
  // Log-uniform, so that small values are the most common.
  const double size =
      bounds.first * std::pow(bounds.second / bounds.first, std::uniform_real_distribution()(random_));
  return {WriteKind::kPut, std::move(key), static_cast<int64_t>(size)};
}

void RegistryGenerator::plan_card(TransactionPlan& plan, std::string_view table, uint64_t customer) {
  plan.read_keys = {make_customer_key(table, customer), make_customer_key("customer", customer),
                    make_customer_key("hold", customer)};
  plan.writes = {plan_put(plan.read_keys[0]), plan_put(plan.read_keys[1])};
  if (draw_boolean(spec_.photo_fraction))
    plan.writes.push_back(plan_put(make_customer_key("photo", customer)));
}

TransactionPlan RegistryGenerator::plan_counter_transaction(const Office& office) {
  const uint32_t site = draw_site(office);
  const std::string& office_keyspace = sites_[office.site];
  const uint64_t customer = draw_customer(site);
  const std::string serial_id = fmt::format("{}-{}", stream_index_, ++serial_number_);

  TransactionPlan plan;
  switch (const auto kind = static_cast<CounterKind>(kinds_(random_))) {
    case CounterKind::kLicenseIssue:
    case CounterKind::kIdIssue: {
      plan_card(plan, kind == CounterKind::kIdIssue ? "id-card" : "license", customer);
      const auto counter = fmt::format("{}-{}", office.index, draw_integer(1, office.counter_count));
      plan.writes.push_back({WriteKind::kReturningAdd, make_key(office_keyspace, "sequence", counter), 1});
      break;
    }
    case CounterKind::kLicenseRenewal:
      plan_card(plan, "license", customer);
      // A renewal usually clears the customer's hold, and sometimes places one.
      plan.writes.push_back(draw_boolean(0.2) ? plan_put(plan.read_keys[2])
                                              : PlannedWrite{WriteKind::kDelete, plan.read_keys[2]});
      break;
    case CounterKind::kVehicleRegistration:
      // The plate must be unused. One for a vehicle of the other site goes into the statewide index.
      plan.read_keys = {
          make_customer_key("registration", customer), make_customer_key("vehicle", customer),
          make_key(site == office.site ? office_keyspace : kStatewideKeyspace, "plate", serial_id)};
      for (const std::string& key : plan.read_keys) plan.writes.push_back(plan_put(key));
      plan.writes.push_back({WriteKind::kAdd, make_key(office_keyspace, "plate-stock", office.index), -1});
      break;
    case CounterKind::kTitleTransfer:
      plan.read_keys = {make_customer_key("title", customer), make_customer_key("vehicle", customer),
                        make_customer_key("customer", customer)};
      if (const uint64_t buyer = draw_customer(office.site); buyer != customer) {
        plan.read_keys.push_back(make_customer_key("customer", buyer));
      }
      for (const std::string& key : plan.read_keys) plan.writes.push_back(plan_put(key));
      break;
  }
  if (plan.writes.size() < 4) plan.writes.push_back(plan_put(make_key(office_keyspace, "audit", serial_id)));
  plan.writes.push_back(plan_put(make_key(office_keyspace, "receipt", serial_id)));
  const auto fee_cents = static_cast<int64_t>(draw_integer(1000, 50000));
  plan.writes.push_back({WriteKind::kAdd, make_key(office_keyspace, "ledger", office.index), fee_cents});

  if (recent_keys_.size() < kRecentKeyCount) recent_keys_.emplace_back();
  recent_keys_[(serial_number_ - 1) % kRecentKeyCount] = plan.read_keys[draw_integer(0, 1)];
  return plan;
}

TransactionPlan RegistryGenerator::plan_batch_renewal(const Office& office) {
  const uint64_t site_customer_count = spec_.customer_count / sites_.size();
  const uint64_t count =
      std::min(draw_integer(spec_.min_batch_records, spec_.max_batch_records), site_customer_count);
  const uint64_t first = draw_integer(0, site_customer_count - count);
  TransactionPlan plan;
  for (uint64_t index = first; index < first + count; ++index) {
    plan.read_keys.push_back(make_customer_key("registration", index * sites_.size() + office.site));
    plan.writes.push_back(plan_put(plan.read_keys.back()));
  }
  return plan;
}

std::vector<std::string> RegistryGenerator::plan_lookup(const Office& office) {
  if (draw_boolean(kLedgerLookupFraction)) return {make_key(sites_[office.site], "ledger", office.index)};
  if (!recent_keys_.empty() && draw_boolean(kRecentLookupFraction)) {
    return {recent_keys_[draw_integer(0, recent_keys_.size() - 1)]};
  }
  const uint32_t site = draw_site(office);
  const uint64_t customer = lookup_ranks_.draw_index(random_) * sites_.size() + site;
  std::vector<std::string> keys(draw_integer(1, kCustomerTables.size()));
  for (size_t index = 0; index < keys.size(); ++index)
    keys[index] = make_customer_key(kCustomerTables[index], customer);
  return keys;
}

v1::ScanRequest RegistryGenerator::plan_report(const Office& office) {
  const std::string_view table = kCustomerTables[draw_integer(0, kCustomerTables.size() - 1)];
  v1::ScanRequest request;
  request.set_prefix(make_key(sites_[office.site], table, ""));
  request.set_start_key(make_customer_key(table, draw_customer(office.site)));
  request.set_limit(kReportPageRecords);
  return request;
}

std::vector<PlannedWrite> RegistryGenerator::plan_preload() {
  std::vector<PlannedWrite> writes;
  uint64_t byte_count = 0;
  const auto add_record = [&](std::string_view table, uint64_t customer) {
    byte_count += writes.emplace_back(plan_put(make_customer_key(table, customer))).amount;
  };
  // Small records take at most a tenth of the bytes.
  for (uint64_t customer = 0; customer < spec_.customer_count && byte_count < spec_.preload_bytes / 10;
       ++customer) {
    for (const std::string_view table : kCustomerTables) add_record(table, customer);
  }
  for (uint64_t customer = 0; byte_count < spec_.preload_bytes; ++customer) add_record("photo", customer);
  return writes;
}

}  // namespace twinstore
