#pragma once

#include <optional>

#include "replication/replica.h"

namespace twinstore {

// Guards a copy that was out of sync against being overwritten or deleted while it has committed entries
// outside the volume's history. That happens only if a recovery trusted members that were all rolled back
// unnoticed. Such a copy sets LocalDisk::has_diverged_copy, so that its node closes the disk and keeps its
// data.
class HistoryCheck {
 public:
  // `on_read` runs when a call that had to read the log is worth repeating.
  HistoryCheck(const NodeContext& context, Replica& replica, Task on_read)
      : context_(context), replica_(replica), on_read_(std::move(on_read)) {}

  // Whether the copy may give up its entries outside `history`, a lineage that has all committed entries of
  // the volume. False while the log is being read, and for every copy of a disk that has a diverged one.
  [[nodiscard]] bool try_accept_history(const wire::Lineage& history);

 private:
  // Whether `history` has another entry at the index of `position`, although no operator accepted that loss.
  [[nodiscard]] bool is_outside(const wire::Lineage& history, LogPosition position) const;
  // The commit index that the copy's entry at `last` states. Absent while that entry is being read.
  [[nodiscard]] std::optional<LogIndex> find_commit_index(LogPosition last);

  const NodeContext& context_;
  Replica& replica_;
  Task on_read_;
  // The entry that was last read from the log, and the commit index in it.
  LogPosition read_position_;
  std::optional<LogIndex> read_commit_index_;
  Lifetime lifetime_;
};

}  // namespace twinstore
