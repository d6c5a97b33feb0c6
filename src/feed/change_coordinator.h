#pragma once

#include <map>
#include <set>

#include "common/request_context.h"
#include "feed/change_position.h"
#include "replication/context.h"

namespace twinstore {

// Serves ReadChanges. A page reads each volume's log at most once, from any copy that still has the entries.
class ChangeCoordinator {
 public:
  explicit ChangeCoordinator(const NodeContext& context) : context_(context) {}

  void read_changes(RequestContext request, v1::ReadChangesRequest body,
                    Completion<v1::ReadChangesResponse> done);
  void handle_reply(wire::ChangeReadReply& reply);
  void tick();

 private:
  struct Read {
    size_t max_bytes = 0;
    // The number of copies that were asked before `disk`, and those of them that lack the next entry.
    size_t copy_index = 0;
    std::set<DiskId> trimmed_disks;
    // By copy index, those that have not answered in time. Their replies still count.
    std::map<size_t, DiskId> overdue_disks;
    // 0 if no request is within its timeout.
    DiskId disk = 0;
    Time timeout_time{};
  };
  // By turn: the distance from the position's next cursor.
  using ReadMap = std::map<size_t, Read>;

  struct Page {
    RequestContext request;
    v1::ReadChangesRequest body;
    Completion<v1::ReadChangesResponse> done;
    ChangePosition position;
    ReadMap waiting_reads;
    ReadMap active_reads;
    size_t change_bytes = 0;
    // The most that the active reads may add.
    size_t reserved_bytes = 0;
    // A copy has further entries that can be read now.
    bool has_more = false;
    // A volume of which no copy answered.
    std::optional<VolumeId> unread_volume;
    v1::ReadChangesResponse response;
    // Of `response`. See wire::ChangeReadReply::superseded_indexes.
    std::vector<v1::Record*> superseded_records;
    MemoryBudget::Reservation memory;

    [[nodiscard]] bool is_opening() const { return body.token().empty(); }
    ChangePosition::Cursor& get_cursor(size_t turn) {
      return position.cursors[(position.next_cursor_index + turn) % position.cursors.size()];
    }
  };
  using PageMap = std::map<uint32_t, Page>;

  // The owner, then the in-sync members. Once a copy lacks the next entry of `read`, all other copies follow.
  [[nodiscard]] std::vector<DiskId> list_copies(VolumeId volume, const Read& read) const;
  void send_read(PageMap::iterator entry, size_t turn, Read read);
  // Whether the reply of a working copy may still be on a slow disk or link.
  [[nodiscard]] bool expects_overdue_reply(const Read& read) const;
  // Ends an active read that brought no changes, and queues it for the next copy if one is left.
  // Fails with kAborted if every copy lacks the next entry, and with kUnavailable if only some are known to.
  Result<> try_next_copy(Page& page, size_t turn, bool is_trimmed) const;
  static void add_changes(Page& page, size_t turn, wire::ChangeReadReply& reply);
  // Starts the reads that fit the page, and replies if there is none.
  void advance_page(PageMap::iterator entry);
  void finish_page(PageMap::iterator entry);
  void fail_page(PageMap::iterator entry, Error error);

  const NodeContext& context_;
  PageMap pages_;
  uint32_t next_page_id_ = static_cast<uint32_t>(context_.runtime.generate_random());
};

}  // namespace twinstore
