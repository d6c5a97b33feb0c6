#pragma once

#include "transaction/owner_context.h"

namespace twinstore {

inline bool is_purge_finished(const wire::ForeignCellPurge::Progress& progress, const wire::KeyShare& share) {
  return progress.split_count() >= share.split_count() && progress.next_key().empty();
}

// An open owner's deletion of the records that splits have given to other volumes. It goes through the log,
// one page at a time, so all copies stay identical and any successor continues it. Foreign outcomes expire.
class ForeignCellPurger {
 public:
  ForeignCellPurger(OwnerContext& owner, Replica& replica)
      : owner_(owner), replica_(replica), share_(owner.node.map.get_key_share(owner.volume)) {}

  // As far as the volume has committed.
  [[nodiscard]] bool has_foreign_cells() const;
  // Call only once the takeover has finished, since its commits may write foreign records.
  void tick();

 private:
  void read_page();
  void log_purge(wire::ForeignCellPurge purge, std::string_view next_key);

  OwnerContext& owner_;
  Replica& replica_;
  // A split ends the owner's tenure.
  const wire::KeyShare share_;
  // The state's applied count once the last command of this owner has committed; 0 before the first.
  uint64_t awaited_count_ = 0;
  bool is_reading_ = false;
  bool has_written_checkpoint_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
