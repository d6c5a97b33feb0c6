#pragma once

#include <chrono>
#include <cstddef>

namespace twinstore {

// How many bytes of acknowledged writes may wait for their volumes' logs (L11). Only the simulator changes
// them.
struct CommitLimits {
  struct Budget {
    // Of one commit log's unreleased records, of all classes.
    size_t log_bytes;
    // Of one commit log's records of this kind that wait for one volume. One more record may exceed it.
    size_t volume_bytes;
    // Of the writes from all logs that one volume's log has not committed.
    size_t credit_bytes;
  };

  [[nodiscard]] const Budget& get_budget(bool is_deferrable) const {
    return is_deferrable ? deferrable : counter;
  }

  // A log's records, with the retained ones, fit in one peer message.
  Budget counter{.log_bytes = 48 << 20, .volume_bytes = 16 << 20, .credit_bytes = 12 << 20};
  Budget deferrable{.log_bytes = 24 << 20, .volume_bytes = 12 << 20, .credit_bytes = 4 << 20};

  // A value of this size is staged in its volume before its transaction locks. That saves writing it two more
  // times, and costs a sync and a round trip.
  size_t min_staged_bytes = 32 << 10;
  // The staged values of a request up to this size travel to the members with their entries.
  size_t max_unpaced_bytes = 256 << 10;

  // A larger transaction is not sent to a partner, since more of its values would cross the link.
  size_t max_partner_bytes = 64 << 10;

  // A node reads a record from its owner for this long after it has received a write of it. A copy has the
  // write's entry by then.
  std::chrono::microseconds recent_write_period = std::chrono::milliseconds(200);
};

}  // namespace twinstore
