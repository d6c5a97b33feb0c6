#pragma once

#include <memory>

#include "replication/fetch_server.h"
#include "replication/gap_fetcher.h"
#include "replication/member_stream.h"
#include "replication/mirror.h"
#include "replication/recovery.h"

namespace twinstore {

// Gives a replica the role that the map names for its disk's incarnation: owner, member or neither.
class ReplicatedVolume {
 public:
  // Called with the mirror when this replica starts serving as owner, and with null before that mirror is
  // destroyed because of a map change.
  using OwnershipListener = std::function<void(Mirror*)>;

  ReplicatedVolume(const NodeContext& context, LocalDisk disk, const StoredVolume& stored,
                   StateMachine& state_machine, OwnershipListener listener);

  // Call whenever the volume's row in the map changes, before handling any further event.
  void apply_map();
  // Gives up any role until the next apply_map(). The replica must have no entry of the map's epoch.
  void suspend();
  void handle_append(wire::Append& append);
  void handle_ack(const wire::AppendAck& ack);
  void handle_seal(NodeId sender, const wire::Seal& seal);
  void handle_seal_reply(const wire::SealReply& reply);
  void handle_fetch(NodeId sender, const wire::Fetch& fetch) { fetch_server_.handle_fetch(sender, fetch); }
  void handle_fetch_reply(wire::FetchReply& reply) { fetcher_.handle_reply(reply); }
  // Takes the next step towards serving, if this is an owner that does not serve yet.
  void advance_ownership();
  void tick();

  [[nodiscard]] Replica& get_replica() { return replica_; }
  [[nodiscard]] HistoryCheck& get_history_check() { return history_check_; }
  [[nodiscard]] bool is_owner() const { return is_owner_; }
  [[nodiscard]] bool is_in_sync() const { return is_in_sync_; }
  // The mirror of an owner that holds every committed entry, and beside which no other commits one unnoticed.
  // Unlike a serving one, it may not know which of its entries are committed. Null otherwise.
  [[nodiscard]] Mirror* find_readable_mirror() const;
  // What the owner knows and the map does not show yet.
  [[nodiscard]] std::optional<wire::VolumeReport> make_report() const;

 private:
  void update_resync_sources();
  void resume_held_append();
  // Whether this copy was the sole in-sync member, was reopened, and has shown that it still has every
  // committed entry. It then counts as in sync without a commit, so that it serves reads and a recovery waits
  // for it (L17).
  [[nodiscard]] bool has_recovered_last_copy() const;
  [[nodiscard]] const wire::VolumeInfo& get_info() const {
    return context_.map.get_volume(replica_.get_volume());
  }

  const NodeContext& context_;
  OwnershipListener listener_;
  Replica replica_;
  FetchServer fetch_server_;
  GapFetcher fetcher_;
  HistoryCheck history_check_;
  // The start of the owner's stream, while `history_check_` reads the log.
  std::optional<wire::Append> held_append_;
  Epoch epoch_ = 0;
  bool is_owner_ = false;
  bool is_in_sync_ = false;
  bool is_serving_ = false;
  // No former owner can still read under a grant from this node.
  bool are_leases_released_ = false;
  bool used_single_survivor_ = false;
  // Used once the stream has started.
  std::vector<DiskId> resync_sources_;
  // At most one of these three exists.
  std::unique_ptr<MemberStream> stream_;
  std::unique_ptr<Recovery> recovery_;
  std::unique_ptr<Mirror> mirror_;
};

}  // namespace twinstore
