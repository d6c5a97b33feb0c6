#include "scan/snapshot_difference.h"

#include <algorithm>

namespace twinstore {
namespace {

// The event loop hashes the records of a page.
constexpr uint32_t kPageRecordCount = 1024;
constexpr uint32_t kPageBytes = 1 << 20;

using DigestList = std::vector<std::pair<std::string, uint64_t>>;

DigestList list_digests(const wire::ScanReadReply& reply) {
  DigestList digests;
  for (int index = 0; index < reply.records_size(); ++index)
    digests.emplace_back(reply.records(index).key(), reply.record_digests(index));
  return digests;
}

}  // namespace

wire::ScanRead make_digest_list_read(uint64_t call_id, const std::string& start_key, WorkClass work_class) {
  wire::ScanRead read;
  read.set_call_id(call_id);
  read.set_start_key(std::max(start_key, std::string(kFirstOutcomeKey)));
  read.set_end_key(std::string(kEndRecordKey));
  read.set_max_count(kPageRecordCount);
  read.set_max_bytes(kPageBytes);
  read.set_priority(static_cast<uint32_t>(work_class));
  read.set_is_digest(true);
  read.set_lists_record_digests(true);
  return read;
}

RecordSnapshot::KeyPage list_differing_keys(const wire::ScanReadReply& left,
                                            const wire::ScanReadReply& right) {
  RecordSnapshot::KeyPage page;
  for (const std::string& next_key : {left.next_key(), right.next_key()}) {
    if (!next_key.empty() && (!page.next_key || next_key < *page.next_key)) page.next_key = next_key;
  }
  DigestList difference;
  std::ranges::set_symmetric_difference(list_digests(left), list_digests(right),
                                        std::back_inserter(difference));
  for (auto& [key, digest] : difference) {
    if (page.next_key && key >= *page.next_key) break;
    if (page.keys.empty() || page.keys.back() != key) page.keys.push_back(std::move(key));
  }
  return page;
}

}  // namespace twinstore
