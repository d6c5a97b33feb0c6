#include "transaction/copy_read_server.h"

#include "common/check.h"
#include "transaction/command_codec.h"
#include "transaction/range_keys.h"
#include "transaction/record_cell.h"

namespace twinstore {
namespace {

// A copy with more unapplied entries than this is lagging.
constexpr size_t kMaxUnappliedBytes = 256 << 10;

void send_copy_reply(const NodeContext& context, NodeId sender, const wire::CopyRead& read,
                     wire::CopyReadReply reply) {
  reply.set_read_id(read.read_id());
  wire::PeerMessage message;
  message.set_work_class(read.priority());
  *message.mutable_copy_read_reply() = std::move(reply);
  context.transport.send(sender, Lane::kData, message);
}

void send_refusal(const NodeContext& context, NodeId sender, const wire::CopyRead& read) {
  wire::CopyReadReply reply;
  reply.set_is_refused(true);
  send_copy_reply(context, sender, read, std::move(reply));
}

// In this node's map, which may be newer than the sender's.
bool has_all_keys(const ClusterMap& map, const wire::CopyRead& read) {
  return holds_for_all_keys(
      read, [&](const std::string& key) { return map.find_key_volume(key) == read.volume(); });
}

// The copy of a quiet volume learns only after 0.5 s that its last entry has committed. Commands hold their
// keys verbatim unless they are compressed, and a false match costs only a read from the owner.
bool may_have_unapplied_write(const Replica& replica, const wire::CopyRead& read) {
  size_t bytes = 0;
  return std::ranges::any_of(replica.get_unapplied(), [&](const LogEntry& entry) {
    const auto is_not_in_entry = [&](const std::string& key) {
      return memmem(entry.payload->data(), entry.payload->size(), key.data(), key.size()) == nullptr;
    };
    bytes += entry.payload->size();
    const bool is_compressed = entry.payload->starts_with(static_cast<char>(CommandKind::kCompressed));
    return bytes > kMaxUnappliedBytes || is_compressed || !holds_for_all_keys(read, is_not_in_entry);
  });
}

class CopyReadCall : public std::enable_shared_from_this<CopyReadCall> {
 public:
  CopyReadCall(const NodeContext& context, Replica& replica, CancellationToken cancellation, NodeId sender,
               wire::CopyRead read)
      : context_(context),
        cells_(replica.get_cells()),
        cancellation_(std::move(cancellation)),
        sender_(sender),
        read_(std::move(read)),
        max_final_version_(replica.get_state_machine().get_min_later_version()) {}

  void start() {
    if (!read_.keys().empty()) return read_records({read_.keys().begin(), read_.keys().end()});
    if (is_disk_slow()) return refuse();
    list_range_keys(cells_, {read_.start_key(), read_.end_key()}, {},
                    std::min<size_t>(read_.max_count(), kMaxCopyRecordCount), get_priority(), cancellation_,
                    [self = shared_from_this()](const RangeKeyPage& page) { self->handle_keys(page); });
  }

 private:
  [[nodiscard]] WorkClass get_priority() const { return static_cast<WorkClass>(read_.priority()); }

  // The owner reads the record in any case, for the commit's condition.
  [[nodiscard]] bool is_disk_slow() const {
    return cells_.get_backlog().estimate_read_time() >
           context_.leases.get_round_trip_time(context_.map.find_owner_node(read_.volume()));
  }

  void handle_keys(const RangeKeyPage& page) {
    if (!page.next_key.empty() && page.keys.size() < read_.max_count()) return refuse();
    reply_.set_next_key(page.next_key);
    read_records(page.keys);
  }

  void read_records(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) reply_.add_records()->set_key(key);
    pending_count_ = 1 + keys.size();
    for (v1::Record& record : *reply_.mutable_records()) {
      std::optional<CellHead> head;
      if (cells_.try_read_head(record.key(), head)) {
        handle_head(record, decode_record_head(head));
      } else if (is_disk_slow()) {
        refuse();
      } else {
        cells_.read_head(
            record.key(), get_priority(),
            [self = shared_from_this(), &record](const std::optional<CellHead>& stored) {
              self->handle_head(record, decode_record_head(stored));
            },
            cancellation_);
      }
      if (is_refused_) return;
    }
    finish_record();
  }

  void handle_head(v1::Record& record, const RecordHead& head) {
    bytes_ += head.cell_bytes;
    if (is_refused_ || bytes_ > MemoryBudget::kSmallBytes) return refuse();
    // An add below this version may follow in the log. It would change the value, and keep the version (R3).
    if (head.kind == v1::Value::kInteger && head.version > max_final_version_) {
      TWINSTORE_PROBE("read.refuse_unsettled_sum");
      return refuse();
    }
    if (head.version == 0) return finish_record();
    cells_.read(
        record.key(), get_priority(),
        [self = shared_from_this(), &record, version = head.version](CellValue cell) {
          record.MergeFrom(decode_record(std::move(cell)));
          record.version() == version && !is_value_damaged(record) ? self->finish_record() : self->refuse();
        },
        cancellation_);
  }

  void finish_record() {
    if (--pending_count_ > 0 || is_refused_) return;
    // A split may have purged the keys during the read.
    if (!has_all_keys(context_.map, read_)) return refuse();
    if (read_.keys().empty()) {
      auto& records = *reply_.mutable_records();
      const auto is_absent = [](const v1::Record& record) { return record.version() == 0; };
      records.erase(std::remove_if(records.begin(), records.end(), is_absent), records.end());
    }
    send_copy_reply(context_, sender_, read_, std::move(reply_));
  }

  void refuse() {
    if (!std::exchange(is_refused_, true)) send_refusal(context_, sender_, read_);
  }

  const NodeContext& context_;
  CellBuffer& cells_;
  const CancellationToken cancellation_;
  const NodeId sender_;
  const wire::CopyRead read_;
  // The copy had applied every commit up to this timestamp before it read any record.
  const Timestamp max_final_version_;
  wire::CopyReadReply reply_;
  size_t pending_count_ = 0;
  size_t bytes_ = 0;
  bool is_refused_ = false;
};

}  // namespace

void serve_copy_read(const NodeContext& context, Replica* replica, const CancellationToken& cancellation,
                     NodeId sender, wire::CopyRead read) {
  const NodeId owner = replica == nullptr ? 0 : context.map.find_owner_node(read.volume());
  // Without contact to the owner, this copy's map may lack a salvage, which changes sums.
  if (owner == 0 || context.leases.get_unreachable_duration(owner) > 0ns ||
      !replica->get_cells().is_exact() || !has_all_keys(context.map, read) ||
      may_have_unapplied_write(*replica, read))
    return send_refusal(context, sender, read);
  std::make_shared<CopyReadCall>(context, *replica, cancellation, sender, std::move(read))->start();
}

}  // namespace twinstore
