#pragma once

#include "common/check.h"
#include "common/ids.h"
#include "storage/encoding.h"

namespace twinstore {

// The payload of a log entry. It refers to the bytes that it was decoded from.
struct EntryBody {
  // Input of the state machine.
  std::string_view command;
  // The owner's commit index when it created the entry.
  LogIndex commit_index = 0;
};

// The commit index comes last, so that the command is not moved.
inline std::string encode_entry_body(std::string command, LogIndex commit_index) {
  append_integer(command, commit_index);
  return command;
}

inline EntryBody decode_entry_body(std::string_view payload) {
  TWINSTORE_CHECK(payload.size() >= sizeof(LogIndex));
  ByteReader reader(payload);
  return {reader.read_bytes(payload.size() - sizeof(LogIndex)), reader.read_integer<LogIndex>()};
}

}  // namespace twinstore
