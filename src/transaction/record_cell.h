#pragma once

#include <functional>
#include <memory>
#include <string>

#include "storage/disk_store.h"
#include "twinstore/wire/transaction.pb.h"

// A record's cell is its version (8 bytes, big-endian), one byte for the kind of value, and the value.
// A transaction's outcome is a record too, under a reserved key, with its expiry time as the version.
namespace twinstore {

std::string encode_record(Timestamp version, const v1::Value& value);
// The record has no key.
v1::Record decode_record(CellValue cell);
// Of the transaction that wrote `cell`, which may be an outcome.
Timestamp get_commit_timestamp(std::string_view key, const std::string& cell);

std::string make_outcome_key(std::string_view transaction_id);
// Empty if `record`, read under an outcome key, is absent.
std::optional<wire::StoredOutcome> decode_outcome(const v1::Record& record);

// One record written by a committed attempt. A null value deletes it.
using WriteVisitor =
    std::function<void(const std::string& key, Timestamp version, std::shared_ptr<const v1::Value>)>;
void visit_writes(const std::shared_ptr<const wire::Prepare>& prepare, const wire::Decision& decision,
                  const WriteVisitor& visit);

}  // namespace twinstore
