#include "feed/change_coordinator.h"

#include <algorithm>

#include "common/request_trace.h"
#include "scan/scan_request.h"
#include "transaction/owner_call.h"

namespace twinstore {
namespace {

constexpr size_t kMaxPageCount = 16;
constexpr uint32_t kBusyRetryMs = 200;
// A page starts no further read once it has this much. The rest of its limit keeps many reads in flight until
// then.
constexpr size_t kTargetPageBytes = size_t{4} << 20;
// A page exceeds this only if it holds a single log entry.
constexpr size_t kMaxChangePageBytes = 2 * kTargetPageBytes;
constexpr size_t kMinReadBytes = size_t{64} << 10;
constexpr Duration kReadTimeout = 1s;

// The page, the turn and the copy.
uint64_t make_call_id(uint32_t page_id, size_t turn, size_t copy_index) {
  return uint64_t{page_id} << 32 | turn << 8 | copy_index % 256;
}

// The disks that may hold log entries of `volume`: all its copies, except those that were declared lost.
std::set<DiskId> list_candidate_disks(const ClusterMap& map, VolumeId volume) {
  std::set<DiskId> disks = get_copy_disks(map.get_volume(volume));
  std::erase_if(disks, [&](DiskId id) { return is_fenced(map.get_disk(id), map.get_disk(id).uuid()); });
  return disks;
}

Error make_expired_error(VolumeId volume, std::string_view reason) {
  return {ErrorCode::kAborted,
          fmt::format("token has expired: volume {} {}; start a new feed, and then scan the records", volume,
                      reason)};
}

Error make_unavailable_error(const ClusterMap& map, VolumeId volume, DiskId disk) {
  return {ErrorCode::kUnavailable,
          fmt::format("the next changes of volume {} may be on disk {}, which cannot serve them now", volume,
                      map.get_disk(disk).name())};
}

bool is_disk_reachable(const NodeContext& context, DiskId id) {
  const wire::DiskInfo* disk = context.map.find_disk(id);
  return disk != nullptr && disk->state() == wire::DISK_STATE_UP &&
         context.leases.get_unreachable_duration(disk->node()) == 0ns;
}

// An isolated node does not learn of new owners, so its pages must not wait for them. The client fails over.
bool may_be_isolated(const NodeContext& context) {
  return context.leases.get_map_confirmation_time() < context.runtime.now() - kReadTimeout;
}

}  // namespace

void ChangeCoordinator::read_changes(RequestContext request, v1::ReadChangesRequest body,
                                     Completion<v1::ReadChangesResponse> done) {
  Result<ChangePosition> position =
      ChangePosition::parse_request(context_.map, body, context_.runtime.get_wall_micros());
  if (!position) return done(tl::unexpected(position.error()));
  if (pages_.size() >= kMaxPageCount) {
    return done(
        tl::unexpected(Error{ErrorCode::kResourceExhausted,
                             "this node has too many pages of change feeds in progress", kBusyRetryMs}));
  }
  for (const ChangePosition::Cursor& cursor : position->cursors) {
    const wire::VolumeInfo* volume = context_.map.find_volume(cursor.volume);
    if (volume == nullptr)
      return done(make_error(ErrorCode::kUnavailable, "volume {} has not been created yet", cursor.volume));
    if (!body.token().empty() && cursor.last_read.epoch < volume->salvage_epoch())
      return done(tl::unexpected(make_expired_error(cursor.volume, "was recovered with a loss of writes")));
  }
  Page page{
      .request = request, .body = std::move(body), .done = std::move(done), .position = std::move(*position)};
  page.memory = context_.memory.make_reservation(request.priority);
  if (Result<> reserved = page.memory.try_resize(std::max(kMaxChangePageBytes, page.position.next_bytes));
      !reserved)
    return page.done(tl::unexpected(reserved.error()));
  const size_t volume_count = page.position.cursors.size();
  const size_t read_bytes =
      page.is_opening() ? 0 : std::max(kMaxChangePageBytes / volume_count, kMinReadBytes);
  for (size_t turn = 0; turn < volume_count; ++turn) page.waiting_reads[turn].max_bytes = read_bytes;
  page.waiting_reads[0].max_bytes = std::max(read_bytes, page.position.next_bytes);
  page.response.set_is_caught_up(true);
  advance_page(pages_.emplace(++next_page_id_, std::move(page)).first);
}

std::vector<DiskId> ChangeCoordinator::list_copies(VolumeId volume, const Read& read) const {
  const wire::VolumeConfig& config = context_.map.get_volume(volume).config();
  std::vector<DiskId> disks;
  for (const wire::Member& member : config.members()) {
    if (member.is_in_sync() || member.disk() == config.owner())
      disks.insert(member.disk() == config.owner() ? disks.begin() : disks.end(), member.disk());
  }
  if (read.trimmed_disks.empty()) return disks;
  for (const DiskId disk : list_candidate_disks(context_.map, volume)) {
    if (std::ranges::find(disks, disk) == disks.end()) disks.push_back(disk);
  }
  return disks;
}

void ChangeCoordinator::send_read(PageMap::iterator entry, size_t turn, Read read) {
  Page& page = entry->second;
  const ChangePosition::Cursor& cursor = page.get_cursor(turn);
  read.timeout_time = context_.runtime.now() + kReadTimeout;
  page.reserved_bytes += read.max_bytes;
  const std::vector<DiskId> disks = list_copies(cursor.volume, read);
  if (!disks.empty()) read.disk = disks[page.is_opening() ? 0 : read.copy_index % disks.size()];
  const bool is_skipped =
      !disks.empty() &&
      context_.leases.get_unreachable_duration(context_.map.get_disk(read.disk).node()) > 0ns &&
      may_be_isolated(context_);
  if (is_skipped) {
    read.disk = 0;
    read.timeout_time = context_.runtime.now();
  }
  page.active_reads[turn] = read;
  if (disks.empty() || is_skipped) return;
  wire::PeerMessage message;
  message.set_required_revision(context_.map.get_volume(cursor.volume).config().revision());
  wire::ChangeRead& request = *message.mutable_change_read();
  request.set_volume(cursor.volume);
  request.set_disk(read.disk);
  request.set_call_id(make_call_id(entry->first, turn, read.copy_index));
  request.set_is_opening(page.is_opening());
  request.set_epoch(cursor.last_read.epoch);
  request.set_index(cursor.last_read.index);
  request.set_nonce(cursor.nonce);
  request.set_delivered_timestamp(cursor.delivered_timestamp);
  if (cursor.share.split_count() != 0) *request.mutable_share() = cursor.share;
  request.set_prefix(page.body.prefix());
  request.set_includes_outcomes(page.body.includes_outcomes());
  request.set_max_bytes(read.max_bytes);
  request.set_priority(static_cast<uint32_t>(page.request.priority));
  LinkScheduler::set_caller(request, hash_office(page.request.trace),
                            page.request.deadline - context_.runtime.now());
  message.set_work_class(request.priority());
  context_.send_to_disk(read.disk, choose_bulk_lane(page.request.priority), std::move(message));
}

void ChangeCoordinator::handle_reply(wire::ChangeReadReply& reply) {
  const auto entry = pages_.find(reply.call_id() >> 32);
  if (entry == pages_.end()) return;
  Page& page = entry->second;
  const size_t turn = static_cast<uint32_t>(reply.call_id()) >> 8;
  const auto active = page.active_reads.find(turn);
  if (active == page.active_reads.end()) return;
  if (make_call_id(entry->first, turn, active->second.copy_index) != reply.call_id()) {
    const auto overdue = active->second.overdue_disks.extract(reply.call_id() % 256);
    if (overdue.empty() || reply.status() == wire::ChangeReadReply::STATUS_NOT_READY) return;
    if (reply.status() == wire::ChangeReadReply::STATUS_TRIMMED) {
      active->second.trimmed_disks.insert(overdue.mapped());
      return;
    }
  }
  active->second.overdue_disks.erase(reply.call_id() % 256);
  if (reply.status() == wire::ChangeReadReply::STATUS_OK) {
    add_changes(page, turn, reply);
  } else if (const ChangePosition::Cursor& cursor = page.get_cursor(turn);
             !check_split_count(context_.map, cursor.volume, cursor.share.split_count())) {
    TWINSTORE_PROBE("split.interrupt_feed_page");
    if (page.is_opening()) {
      Page stopped = std::move(pages_.extract(entry).mapped());
      stopped.memory.resize(0);
      return read_changes(stopped.request, std::move(stopped.body), std::move(stopped.done));
    }
    // The next page has a cursor for each of the two volumes.
    page.reserved_bytes -= page.active_reads.extract(active).mapped().max_bytes;
    page.has_more = true;
  } else if (reply.status() == wire::ChangeReadReply::STATUS_TOO_LARGE) {
    page.reserved_bytes -= std::exchange(active->second.max_bytes, reply.needed_bytes());
    page.waiting_reads.insert(page.active_reads.extract(active));
    page.has_more = true;
  } else if (reply.status() == wire::ChangeReadReply::STATUS_DIVERGED) {
    return fail_page(entry, make_expired_error(page.get_cursor(turn).volume, "has another history"));
  } else if (page.is_opening() && !may_be_isolated(context_)) {
    // The read is repeated after its timeout.
    return;
  } else if (Result<> queued =
                 try_next_copy(page, turn, reply.status() == wire::ChangeReadReply::STATUS_TRIMMED);
             !queued) {
    return fail_page(entry, std::move(queued.error()));
  }
  advance_page(entry);
}

bool ChangeCoordinator::expects_overdue_reply(const Read& read) const {
  return std::ranges::any_of(read.overdue_disks,
                             [&](const auto& item) { return is_disk_reachable(context_, item.second); });
}

Result<> ChangeCoordinator::try_next_copy(Page& page, size_t turn, bool is_trimmed) const {
  if (page.is_opening() && may_be_isolated(context_)) return make_unconfirmed_map_error();
  Read read = page.active_reads.extract(turn).mapped();
  page.reserved_bytes -= read.max_bytes;
  if (is_trimmed) read.trimmed_disks.insert(read.disk);
  const VolumeId volume = page.get_cursor(turn).volume;
  if (read.copy_index + 1 < list_copies(volume, read).size() || page.is_opening()) {
    ++read.copy_index;
    page.waiting_reads[turn] = std::move(read);
    return {};
  }
  if (expects_overdue_reply(read)) {
    read.timeout_time = context_.runtime.now() + kReadTimeout;
    read.disk = 0;
    page.reserved_bytes += read.max_bytes;
    page.active_reads[turn] = std::move(read);
    return {};
  }
  if (read.trimmed_disks.empty()) {
    page.unread_volume = volume;
    return {};
  }
  for (const DiskId disk : list_candidate_disks(context_.map, volume)) {
    if (!read.trimmed_disks.contains(disk))
      return tl::unexpected(make_unavailable_error(context_.map, volume, disk));
  }
  return tl::unexpected(make_expired_error(volume, "no longer keeps the next changes in its log"));
}

void ChangeCoordinator::add_changes(Page& page, size_t turn, wire::ChangeReadReply& reply) {
  page.reserved_bytes -= page.active_reads.extract(turn).mapped().max_bytes;
  ChangePosition::Cursor& cursor = page.get_cursor(turn);
  cursor.last_read = {reply.epoch(), reply.index()};
  cursor.nonce = reply.nonce();
  if (reply.closed_timestamp() >= cursor.delivered_timestamp)
    cursor.delivered_timestamp = reply.delivered_timestamp();
  cursor.closed_timestamp = std::max(cursor.closed_timestamp, reply.closed_timestamp());
  if (page.is_opening())
    page.position.start_version = std::max(page.position.start_version, reply.max_timestamp());
  page.has_more |= reply.has_more();
  const int first_index = page.response.changes_size();
  for (v1::Change& change : *reply.mutable_changes()) {
    page.change_bytes += change.ByteSizeLong();
    *page.response.add_changes() = std::move(change);
  }
  for (const int index : reply.superseded_indexes())
    page.superseded_records.push_back(page.response.mutable_changes(first_index + index)->mutable_record());
}

void ChangeCoordinator::advance_page(PageMap::iterator entry) {
  Page& page = entry->second;
  while (!page.waiting_reads.empty() && page.change_bytes < kTargetPageBytes) {
    const auto [turn, read] = *page.waiting_reads.begin();
    const size_t used_bytes = page.change_bytes + page.reserved_bytes;
    if (used_bytes != 0 && used_bytes + read.max_bytes > kMaxChangePageBytes) break;
    if (read.max_bytes > kMaxChangePageBytes && !page.memory.try_resize(read.max_bytes)) break;
    page.waiting_reads.erase(turn);
    send_read(entry, turn, read);
  }
  if (page.active_reads.empty()) finish_page(entry);
}

void ChangeCoordinator::finish_page(PageMap::iterator entry) {
  Page page = std::move(pages_.extract(entry).mapped());
  page.response.set_has_unavailable_volume(
      page.unread_volume || std::ranges::any_of(page.active_reads, [&](const auto& item) {
        return !is_disk_reachable(context_, item.second.disk) && !expects_overdue_reply(item.second);
      }));
  if (!page.active_reads.empty())
    page.unread_volume = page.get_cursor(page.active_reads.begin()->first).volume;
  // The error sends the client to another node, which may reach the volume.
  if (page.unread_volume && page.change_bytes == 0 && !page.has_more) {
    return page.done(make_error(ErrorCode::kUnavailable,
                                "no copy of volume {} can serve its changes to this node now",
                                *page.unread_volume));
  }
  if (page.unread_volume || page.has_more) page.response.set_is_caught_up(false);
  ChangePosition& position = page.position;
  position.next_bytes = 0;
  page.waiting_reads.merge(page.active_reads);
  if (!page.waiting_reads.empty()) {
    const auto& [turn, read] = *page.waiting_reads.begin();
    position.next_cursor_index = (position.next_cursor_index + turn) % position.cursors.size();
    position.next_bytes = read.max_bytes;
    page.response.set_is_caught_up(false);
  }
  position.add_new_volumes(context_.map, page.body, context_.runtime.get_wall_micros());
  position.limit_complete_version(page.body, context_.leases.get_map_confirmation());
  // An add's record has the highest version so far, so this keeps each key's changes in log order.
  auto& changes = *page.response.mutable_changes();
  std::stable_sort(changes.pointer_begin(), changes.pointer_end(), [](const auto* left, const auto* right) {
    return std::max(left->commit_version(), left->record().version()) <
           std::max(right->commit_version(), right->record().version());
  });
  // No condition may hold for a value that was replaced under the same version.
  for (v1::Record* record : page.superseded_records) record->set_version(record->version() - 1);
  page.response.set_start_version(position.start_version);
  page.response.set_complete_version(position.get_complete_version());
  page.response.set_next_token(position.format_token());
  page.done(std::move(page.response));
}

void ChangeCoordinator::fail_page(PageMap::iterator entry, Error error) {
  pages_.extract(entry).mapped().done(tl::unexpected(std::move(error)));
}

void ChangeCoordinator::tick() {
  const Time now = context_.runtime.now();
  for (auto next = pages_.begin(); next != pages_.end();) {
    const auto entry = next++;
    Page& page = entry->second;
    if (!is_due(page.request, now)) {
      std::vector<size_t> overdue_turns;
      for (auto& [turn, read] : page.active_reads) {
        if (now < read.timeout_time) continue;
        if (const std::vector<DiskId> disks = list_copies(page.get_cursor(turn).volume, read);
            read.copy_index + 1 < disks.size() &&
            context_.should_await_bulk_reply(read.disk, disks[read.copy_index + 1],
                                             choose_bulk_lane(page.request.priority)))
          continue;
        overdue_turns.push_back(turn);
        if (read.disk != 0 && !page.is_opening()) read.overdue_disks[read.copy_index] = read.disk;
      }
      Result<> queued;
      for (const size_t turn : overdue_turns) {
        if (queued) queued = try_next_copy(page, turn, false);
      }
      queued ? advance_page(entry) : fail_page(entry, std::move(queued.error()));
    } else if (page.is_opening()) {
      fail_page(entry, {ErrorCode::kUnavailable,
                        fmt::format("volume {} did not answer before the deadline",
                                    page.get_cursor(page.active_reads.begin()->first).volume)});
    } else if (const auto active = std::ranges::find_if(page.active_reads,
                                                        [](const auto& item) {
                                                          return item.second.disk != 0 &&
                                                                 !item.second.trimmed_disks.empty();
                                                        });
               active != page.active_reads.end() && page.change_bytes == 0) {
      fail_page(entry, make_unavailable_error(context_.map, page.get_cursor(active->first).volume,
                                              active->second.disk));
    } else {
      finish_page(entry);
    }
  }
}

}  // namespace twinstore
