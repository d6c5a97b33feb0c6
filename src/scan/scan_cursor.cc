#include "scan/scan_cursor.h"

#include <algorithm>

#include "common/check.h"
#include "scan/owner_scan_round.h"
#include "transaction/owner_call.h"

namespace twinstore {
namespace {

constexpr size_t kReadAheadBytes = size_t{8} << 20;
constexpr size_t kMinReadBytes = size_t{4} << 10;
constexpr size_t kMaxReadBytes = size_t{1} << 20;
constexpr Duration kReadTimeout = 1s;
// A copy may not have applied the pin when it was first asked.
constexpr size_t kMissingRepliesPerCopy = 2;

Lane get_lane(const wire::ScanRead& read) {
  return choose_bulk_lane(static_cast<WorkClass>(read.priority()));
}

}  // namespace

ScanCursor::ScanCursor(const NodeContext& context, uint32_t cursor_id, SnapshotId snapshot,
                       std::optional<uint64_t> owner_instance, const ScanPlan& plan)
    : context_(context),
      snapshot_(snapshot),
      owner_instance_(owner_instance),
      end_key_(plan.end_key),
      sources_(plan.volumes.size()),
      starved_count_(plan.volumes.size()),
      next_call_id_(uint64_t{cursor_id} << 32) {
  for (size_t index = 0; index < sources_.size(); ++index) {
    sources_[index].volume = plan.volumes[index];
    sources_[index].next_key = plan.start_key;
  }
}

void ScanCursor::start_page(uint32_t limit, WorkClass priority) {
  limit_ = limit;
  memory_ = context_.memory.make_reservation(priority);
  priority_ = priority;
  page_bytes_ = 0;
  is_page_full_ = false;
  for (size_t index = 0; index < sources_.size(); ++index) read_ahead(index);
  fill_page();
  send_owner_reads();
}

void ScanCursor::fill_page() {
  while (!is_page_full_ && starved_count_ == 0) {
    if (heads_.empty()) {
      is_page_full_ = true;
      return;
    }
    const size_t source_index = heads_.begin()->second;
    Source& source = sources_[source_index];
    page_bytes_ += source.items.front().bytes;
    is_page_full_ = page_.records_size() == static_cast<int>(limit_) ||
                    (page_bytes_ > kMaxPageBytes && !page_.records().empty());
    if (is_page_full_) return;
    if (source.items.front().record.has_value()) item_bytes_ -= source.items.front().bytes;
    if (!reserve_memory()) return;

    heads_.erase(heads_.begin());
    const v1::Record& record = *page_.add_records() = std::move(source.items.front().record);
    source.items.pop_front();
    if (!record.has_value()) {
      ++missing_value_count_;
      start_call({.source_index = source_index, .record_index = page_.records_size() - 1}, record.key(), 1,
                 UINT32_MAX);
    }
    if (!source.items.empty()) {
      heads_.emplace(source.items.front().record.key(), source_index);
    } else if (!source.next_key.empty()) {
      ++starved_count_;
    }
    read_ahead(source_index);
  }
}

std::string ScanCursor::get_next_key() const {
  std::string_view next_key = heads_.empty() ? end_key_ : heads_.begin()->first;
  // A truncated page may end while sources are starved.
  for (const Source& source : sources_) {
    if (source.items.empty() && !source.next_key.empty())
      next_key = std::min<std::string_view>(next_key, source.next_key);
  }
  return next_key == end_key_ ? std::string() : std::string(next_key);
}

bool ScanCursor::reserve_memory() {
  if (status_) status_ = memory_.try_resize(item_bytes_ + page_bytes_);
  return status_.has_value();
}

void ScanCursor::read_ahead(size_t source_index) {
  Source& source = sources_[source_index];
  if (source.is_reading || source.next_key.empty() || source.items.size() > source.refill_count) return;
  source.is_reading = true;
  start_call({.source_index = source_index}, source.next_key, 2 * limit_ / sources_.size() + 4,
             std::clamp(kReadAheadBytes / sources_.size(), kMinReadBytes, kMaxReadBytes));
}

void ScanCursor::start_call(Call call, const std::string& start_key, uint32_t max_count, size_t max_bytes) {
  call.read.set_volume(sources_[call.source_index].volume);
  call.read.set_call_id(++next_call_id_);
  call.read.set_snapshot_id(snapshot_);
  call.read.set_start_key(start_key);
  call.read.set_end_key(call.record_index ? start_key + '\0' : end_key_);
  call.read.set_max_count(max_count);
  call.read.set_max_bytes(max_bytes);
  call.read.set_priority(static_cast<uint32_t>(priority_));
  send_call(calls_.emplace(next_call_id_, std::move(call)).first->second);
}

std::vector<DiskId> ScanCursor::get_candidates(VolumeId volume) const {
  const ClusterMap& map = context_.map;
  const wire::VolumeConfig& config = map.get_volume(volume).config();
  std::vector<std::pair<std::tuple<bool, bool, bool, bool>, DiskId>> ranked;
  for (const wire::Member& member : config.members()) {
    const DiskId disk = member.disk();
    ranked.push_back(
        {{context_.leases.get_unreachable_duration(map.get_disk(disk).node()) > 0ns, !member.is_in_sync(),
          map.get_disk_site(disk) != map.get_node(context_.node).site(), disk == config.owner()},
         disk});
  }
  std::ranges::sort(ranked);
  std::vector<DiskId> disks;
  disks.reserve(ranked.size());
  for (const auto& [rank, disk] : ranked) disks.push_back(disk);
  return disks;
}

size_t ScanCursor::count_reachable_copies(VolumeId volume) const {
  return std::ranges::count_if(get_candidates(volume), [&](DiskId disk) {
    return context_.leases.get_unreachable_duration(context_.map.get_disk(disk).node()) == 0ns;
  });
}

void ScanCursor::send_owner_reads() {
  if (unsent_call_ids_.empty()) return;
  wire::OwnerScanRequest header;
  header.set_kind(wire::OwnerScanRequest::KIND_READ);
  header.set_snapshot_id(snapshot_);
  header.set_instance(owner_instance_.value_or(0));
  header.set_is_background(priority_ != WorkClass::kCounter || sources_.size() > 1);
  OwnerScanRound round(context_, std::move(header));
  const Time resend_time = context_.runtime.now() + (sources_.size() == 1 ? kOwnerScanTimeout : kReadTimeout);
  for (const uint64_t call_id : std::exchange(unsent_call_ids_, {})) {
    Call& call = calls_.at(call_id);
    call.resend_time = resend_time;
    if (status_) status_ = check_volume_available(context_, call.read.volume(), false);
    round.add_read(call.read);
  }
  if (status_) round.send_requests();
}

void ScanCursor::send_call(Call& call) {
  if (owner_instance_) return unsent_call_ids_.push_back(call.read.call_id());
  const Source& source = sources_[call.source_index];
  const std::vector<DiskId> candidates = get_candidates(source.volume);
  call.resend_time = context_.runtime.now() + kReadTimeout;
  if (candidates.empty()) return;
  call.read.set_disk(candidates[source.copy_index % candidates.size()]);
  call.asked_disks[context_.map.get_disk(call.read.disk()).node()] = call.read.disk();
  wire::PeerMessage message;
  *message.mutable_scan_read() = call.read;
  context_.send_to_disk(call.read.disk(), get_lane(call.read), std::move(message));
}

void ScanCursor::handle_owner_reply(wire::OwnerScanReply& reply) {
  if (status_ && reply.is_busy() && owner_instance_ == 0)
    status_ = make_scan_busy_error("the volume's owner has too many scan reads queued");
  for (wire::ScanReadReply& read_reply : *reply.mutable_reads()) apply_reply(read_reply);
  send_owner_reads();
}

void ScanCursor::handle_reply(NodeId sender, wire::ScanReadReply& reply) {
  const auto entry = calls_.find(reply.call_id());
  if (entry != calls_.end() && reply.status() == wire::ScanReadReply::STATUS_MISSING) {
    Call& call = entry->second;
    ++call.missing_count;
    if (const auto asked = call.asked_disks.find(sender); asked != call.asked_disks.end())
      ++sources_[call.source_index].missing_counts[asked->second];
  }
  apply_reply(reply);
}

void ScanCursor::apply_reply(wire::ScanReadReply& reply) {
  const auto entry = calls_.find(reply.call_id());
  if (!status_ || entry == calls_.end()) return;
  if (reply.status() != wire::ScanReadReply::STATUS_OK) return handle_refusal(entry->second, reply.status());
  if (owner_instance_ == 0) owner_instance_ = reply.instance();
  const Call call = std::move(calls_.extract(entry).mapped());
  sources_[call.source_index].missing_counts.clear();
  if (call.record_index) {
    // An outcome may have expired since the first read, or two copies may differ.
    if (reply.records_size() != 1) {
      status_ = make_error(ErrorCode::kAborted,
                           "volume {} no longer has a record of the scan's snapshot; start the scan again",
                           call.read.volume());
      return;
    }
    *page_.mutable_records(*call.record_index) = std::move(*reply.mutable_records(0));
    --missing_value_count_;
  } else {
    add_items(call.source_index, reply);
    fill_page();
  }
}

// A working copy that has not refused may be reading or sending the page.
bool ScanCursor::is_snapshot_missing(const Call& call) const {
  const Source& source = sources_[call.source_index];
  const std::vector<DiskId> candidates = get_candidates(source.volume);
  const auto may_send_page = [&](DiskId disk) {
    const wire::DiskInfo& info = context_.map.get_disk(disk);
    const auto count = source.missing_counts.find(disk);
    return info.state() == wire::DISK_STATE_UP &&
           context_.leases.get_unreachable_duration(info.node()) == 0ns &&
           (count == source.missing_counts.end() || count->second < kMissingRepliesPerCopy);
  };
  return call.missing_count >= kMissingRepliesPerCopy * candidates.size() &&
         std::ranges::none_of(candidates, may_send_page);
}

void ScanCursor::handle_refusal(Call& call, wire::ScanReadReply::Status status) {
  const Source& source = sources_[call.source_index];
  TWINSTORE_PROBE("scan.try_another_copy");
  if (status == wire::ScanReadReply::STATUS_MISSING && (owner_instance_ || is_snapshot_missing(call))) {
    status_ = make_error(ErrorCode::kAborted,
                         "the scan's snapshot has expired, or volume {} has lost it; start the scan again",
                         source.volume);
  }
  call.resend_time = {};
}

void ScanCursor::add_items(size_t source_index, wire::ScanReadReply& reply) {
  Source& source = sources_[source_index];
  const bool was_starved = source.items.empty();
  for (int index = 0; index < reply.records_size(); ++index) {
    if (reply.records(index).has_value()) item_bytes_ += reply.sizes().at(index);
    source.items.push_back({std::move(*reply.mutable_records(index)), reply.sizes().at(index)});
  }
  reserve_memory();
  source.next_key = reply.next_key();
  source.refill_count = reply.records_size() / 2;
  source.is_reading = false;
  if (!was_starved) return;
  if (!source.items.empty()) heads_.emplace(source.items.front().record.key(), source_index);
  if (!source.items.empty() || source.next_key.empty()) {
    --starved_count_;
  } else {
    read_ahead(source_index);
  }
}

bool ScanCursor::should_await_reply(const Call& call) const {
  const bool is_refused = call.resend_time == Time{};
  if (owner_instance_ || is_refused) return false;
  const std::vector<DiskId> candidates = get_candidates(call.read.volume());
  const size_t next_index = sources_[call.source_index].copy_index + 1;
  return !candidates.empty() &&
         context_.should_await_bulk_reply(call.read.disk(), candidates[next_index % candidates.size()],
                                          get_lane(call.read));
}

void ScanCursor::tick() {
  const Time now = context_.runtime.now();
  for (auto& [id, call] : calls_) {
    if (!status_ || now < call.resend_time || should_await_reply(call)) continue;
    ++call.failure_count;
    // Another node may reach the other copies, so the client must not wait for this one.
    if (!owner_instance_ && call.failure_count >= count_reachable_copies(call.read.volume()))
      status_ = check_volume_available(context_, call.read.volume(), false);
    if (!status_) return;
    ++sources_[call.source_index].copy_index;
    send_call(call);
  }
  send_owner_reads();
}

Result<bool> ScanCursor::get_progress() const {
  return status_.map([&] { return is_page_full_ && missing_value_count_ == 0; });
}

}  // namespace twinstore
