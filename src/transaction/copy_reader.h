#pragma once

#include <map>

#include "common/request_context.h"
#include "replication/context.h"

namespace twinstore {

// Sends the reads that a commit will validate to a copy in this node's site, if the owner is in the other
// one. Whatever a copy does not answer at once is left to the owner.
class CopyReader {
 public:
  // It gets nothing if the owner must answer. It never runs inline.
  using Callback = std::function<void(std::optional<wire::CopyReadReply>)>;

  explicit CopyReader(const NodeContext& context);

  // `read` has the volume, and keys or a range. Returns false, and drops `done`, if no copy is worth asking.
  bool try_read(const RequestContext& request, wire::CopyRead read, Callback done);
  // The same for a valid request with `nearest_copy`.
  bool try_scan(const RequestContext& request, const v1::ScanRequest& scan,
                std::function<void(std::optional<v1::ScanResponse>)> done);
  // Copies will lack these writes for a moment, and their sender is likely to read them next.
  void record_commit(const v1::CommitRequest& request);
  void handle_reply(wire::CopyReadReply& reply);

 private:
  struct RecentWrite {
    // The placement hash, which the keys of one tag share.
    uint64_t hash = 0;
    Time expiry = Time::min();
  };

  // 0 if there is none.
  [[nodiscard]] DiskId choose_copy(VolumeId volume) const;
  [[nodiscard]] bool has_recent_write(std::string_view key) const;

  const NodeContext& context_;
  // Direct-mapped, since a lost entry costs only a retry.
  std::vector<RecentWrite> recent_writes_;
  // Random from the first read on, so that a reply to an earlier process matches nothing.
  uint64_t next_id_ = 0;
  std::map<uint64_t, Callback> calls_;
  Lifetime lifetime_;
};

}  // namespace twinstore
