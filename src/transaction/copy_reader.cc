#include "transaction/copy_reader.h"

#include "common/check.h"
#include "common/key_range.h"
#include "common/keys.h"
#include "transaction/copy_read_server.h"

namespace twinstore {
namespace {

constexpr size_t kRecentWriteCount = 1 << 15;
// A copy refuses what its disk cannot read faster than the link, so only a fault takes this long.
constexpr Duration kCopyTimeout = 50ms;
// The owner must still have most of the request's time.
constexpr Duration kMinRemainingTime = 4 * kCopyTimeout;

}  // namespace

CopyReader::CopyReader(const NodeContext& context) : context_(context), recent_writes_(kRecentWriteCount) {}

DiskId CopyReader::choose_copy(VolumeId volume) const {
  const ClusterMap& map = context_.map;
  const NodeId owner = map.find_owner_node(volume);
  if (owner == 0 || !map.are_in_different_sites(owner, context_.node)) return 0;
  DiskId chosen = 0;
  for (const wire::Member& member : map.get_volume(volume).config().members()) {
    const wire::DiskInfo& disk = map.get_disk(member.disk());
    if (!member.is_in_sync() || disk.state() != wire::DISK_STATE_UP ||
        map.are_in_different_sites(disk.node(), context_.node) || map.get_node(disk.node()).is_slow() ||
        context_.leases.get_unreachable_duration(disk.node()) > 0ns)
      continue;
    // The other nodes all choose the first copy, whose cache then serves them.
    if (chosen == 0 || disk.node() == context_.node) chosen = member.disk();
  }
  return chosen;
}

bool CopyReader::has_recent_write(std::string_view key) const {
  const uint64_t hash = compute_placement_hash(key);
  const RecentWrite& write = recent_writes_[hash % kRecentWriteCount];
  return write.hash == hash && context_.runtime.get_task_time() < write.expiry;
}

void CopyReader::record_commit(const v1::CommitRequest& request) {
  const Time expiry = context_.runtime.get_task_time() + context_.commit_limits.recent_write_period;
  for (const v1::Mutation& mutation : request.mutations()) {
    const uint64_t hash = compute_placement_hash(mutation.key());
    recent_writes_[hash % kRecentWriteCount] = {hash, expiry};
  }
}

bool CopyReader::try_read(const RequestContext& request, wire::CopyRead read, Callback done) {
  if (next_id_ == 0) next_id_ = context_.runtime.generate_random();
  const DiskId disk = choose_copy(read.volume());
  if (disk == 0 || read.keys_size() > kMaxCopyRecordCount ||
      request.deadline < context_.runtime.get_task_time() + kMinRemainingTime ||
      !holds_for_all_keys(read, [this](const std::string& key) { return !has_recent_write(key); }))
    return false;
  const uint64_t id = ++next_id_;
  calls_.emplace(id, std::move(done));
  context_.runtime.schedule(kCopyTimeout, lifetime_.bind([this, id] {
    if (const auto call = calls_.extract(id)) call.mapped()(std::nullopt);
  }));
  read.set_disk(disk);
  read.set_read_id(id);
  read.set_priority(static_cast<uint32_t>(request.priority));
  wire::PeerMessage message;
  message.set_required_revision(context_.map.get_volume(read.volume()).config().revision());
  message.set_work_class(read.priority());
  *message.mutable_copy_read() = std::move(read);
  context_.send_to_disk(disk, Lane::kData, std::move(message));
  return true;
}

bool CopyReader::try_scan(const RequestContext& request, const v1::ScanRequest& scan,
                          std::function<void(std::optional<v1::ScanResponse>)> done) {
  const KeyRange range = KeyRange::from_bounds(scan);
  const VolumeId volume = context_.map.find_key_volume(scan.prefix());
  if (range.is_empty() || context_.map.find_volume(volume) == nullptr) return false;
  wire::CopyRead read;
  read.set_volume(volume);
  read.set_prefix(scan.prefix());
  read.set_start_key(range.start);
  read.set_end_key(range.end);
  read.set_max_count(scan.limit() == 0 ? UINT32_MAX : scan.limit());
  return try_read(request, std::move(read),
                  [done = std::move(done)](std::optional<wire::CopyReadReply> reply) {
                    if (!reply) return done(std::nullopt);
                    v1::ScanResponse page;
                    page.mutable_records()->Swap(reply->mutable_records());
                    page.set_next_start_key(reply->next_key());
                    page.set_may_be_stale(true);
                    done(std::move(page));
                  });
}

void CopyReader::handle_reply(wire::CopyReadReply& reply) {
  const auto call = calls_.extract(reply.read_id());
  if (call.empty()) return;
  if (reply.is_refused()) return call.mapped()(std::nullopt);
  TWINSTORE_PROBE("read.use_nearest_copy");
  call.mapped()(std::move(reply));
}

}  // namespace twinstore
