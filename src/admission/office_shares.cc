#include "admission/office_shares.h"

#include <algorithm>

#include "admission/work_window.h"
#include "common/admission_times.h"

namespace twinstore {
namespace {

// A request weighs its cost, within these bounds.
constexpr int kMinWeight = 32;
constexpr int kMaxWeight = WorkWindow::kLargeCost;
// Two large requests and eight small ones. The counters of one office spread their requests over the nodes.
constexpr int kMinFloodWeight = 2 * kMaxWeight + 8 * kMinWeight;
// Fewer requests than that weight allows may be costly, like aggregates. So many suffice while counters wait.
constexpr int kMinCongestedCount = 8;
// What a flooding office keeps at counter priority.
constexpr int kKeptWeight = 4 * kMinWeight;
// The weight of the latest request in Office::mean_weight.
constexpr double kSampleWeight = 0.125;
// A flood ends, and an idle office is forgotten, this long after the last sign of it. It exceeds the retry
// delay of a refusal.
constexpr Duration kFloodRetention = 2 * kSlowTimeConstant;
// A surplus waits and is refused because it is one, and so would prolong a mistaken verdict for ever. After
// this time the office runs at counter priority again, until that shows a flood.
constexpr Duration kMaxFloodDuration = 20s;
constexpr Duration kWriterRetention = 60s;

double compute_weight(double cost) { return std::clamp<double>(cost, kMinWeight, kMaxWeight); }

void extend_flood(OfficeShares::Office& office, Time now) {
  office.flood_end_time = std::min(now + kFloodRetention, office.flood_start_time + kMaxFloodDuration);
}

}  // namespace

void OfficeShares::record_writer(size_t office_hash, Time now) {
  auto* writer = std::ranges::find(writers_, office_hash, &Sighting::office_hash);
  *(writer != writers_.end() ? writer : std::ranges::min_element(writers_, {}, &Sighting::time)) = {
      office_hash, now};
}

bool OfficeShares::has_many_writers(Time now) const {
  return std::ranges::min(writers_, {}, &Sighting::time).time > now - kWriterRetention;
}

bool OfficeShares::has_flood_evidence(const Office& office, const Request& request, Time now) const {
  // A token without an office may be that of an application server for many.
  if (!request.is_office_named && !request.is_lookup) return false;
  const bool is_flooding = now < office.flood_end_time;
  const bool is_congested = is_flooding || congestion_.are_counters_waiting;
  const Usage& usage = is_flooding ? office.usage : office.counter_usage;
  if (usage.weight <= kMinFloodWeight && (!is_congested || usage.request_count < kMinCongestedCount))
    return false;
  if (usage.weight <= capped_total_weight_ - std::min(office.usage.weight, kMinFloodWeight)) return false;
  // A lone office's backlog may be that of a failover. A refusal proves an overload.
  return is_flooding || has_many_writers(now) ||
         (request.is_office_named && congestion_.are_counters_refused && !congestion_.has_repair);
}

OfficeShares::Claim OfficeShares::add_claim(const Request& request, Time now) {
  const size_t office_hash = std::hash<std::string_view>()(request.office);
  Office& office = offices_[office_hash];
  office.request_time = now;
  ++office.claim_count;
  if (!request.is_lookup) record_writer(office_hash, now);
  // One agency may send most of a node's requests, and LookupLimiter ranks its small ones.
  if (request.is_lookup && office.mean_weight < 2 * kMinWeight) return {&office};
  if (has_flood_evidence(office, request, now)) {
    if (now >= office.flood_end_time) office.flood_start_time = now;
    extend_flood(office, now);
  }
  const bool is_commit = request.commit_cost.has_value();
  if (now >= office.flood_end_time) return {.office = &office, .is_commit = is_commit};
  const double weight = compute_weight(request.commit_cost.value_or(office.mean_weight));
  return {.office = &office,
          .is_flooding = true,
          .is_surplus = office.kept_weight + weight > kKeptWeight,
          .is_alone = !has_many_writers(now),
          .is_commit = is_commit};
}

void OfficeShares::add_request(const Claim& claim, int count) {
  Office& office = *claim.office;
  const auto add_to_usage = [&](Usage& usage) {
    usage.weight += count * claim.weight;
    usage.request_count += count;
  };
  capped_total_weight_ -= std::min(office.usage.weight, kMinFloodWeight);
  add_to_usage(office.usage);
  capped_total_weight_ += std::min(office.usage.weight, kMinFloodWeight);
  if (claim.is_surplus) return;
  add_to_usage(office.counter_usage);
  if (claim.is_flooding) office.kept_weight += count * claim.weight;
}

void OfficeShares::start_request(Claim& claim, double cost) {
  double& mean_weight = claim.office->mean_weight;
  claim.weight = static_cast<int>(compute_weight(claim.is_commit ? cost : std::max(cost, mean_weight)));
  // Large reads may all fail.
  if (!claim.is_commit) mean_weight = std::lerp(mean_weight, claim.weight, kSampleWeight);
  add_request(claim, 1);
}

void OfficeShares::remove_claim(Claim& claim, std::optional<double> cost) {
  if (claim.weight > 0) add_request(claim, -1);
  Office& office = *std::exchange(claim.office, nullptr);
  --office.claim_count;
  if (cost && !claim.is_commit)
    office.mean_weight = std::lerp(office.mean_weight, compute_weight(*cost), kSampleWeight);
}

void OfficeShares::record_refusal(const Claim& claim, Time now) {
  if (claim.is_surplus) extend_flood(*claim.office, now);
}

void OfficeShares::adjust(const Congestion& congestion, Time now) {
  congestion_ = congestion;
  absl::erase_if(offices_, [now](const auto& entry) {
    return entry.second.claim_count == 0 && now - entry.second.request_time > kFloodRetention;
  });
}

}  // namespace twinstore
