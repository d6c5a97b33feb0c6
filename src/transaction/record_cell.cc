#include "transaction/record_cell.h"

#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr Timestamp kOutcomeRetention = 24h / 1us;
constexpr size_t kIntegerBytes = 8;
constexpr char kTextKind = 't';
constexpr char kDataKind = 'd';
constexpr char kIntegerKind = 'i';

void append_integer(std::string& bytes, uint64_t integer) {
  const boost::endian::big_uint64_buf_t buffer(integer);
  bytes.append(reinterpret_cast<const char*>(buffer.data()), kIntegerBytes);
}

uint64_t load_integer(const std::string& bytes, size_t offset) {
  TWINSTORE_CHECK(bytes.size() >= offset + kIntegerBytes);
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data() + offset));
}

std::shared_ptr<const v1::Value> make_outcome_value(const wire::Prepare& prepare,
                                                    const wire::Decision& decision) {
  wire::StoredOutcome outcome = prepare.failure();
  outcome.set_request_hash(prepare.request_hash());
  if (!prepare.has_failure()) {
    v1::CommitResponse& response = *outcome.mutable_response();
    response.set_outcome(v1::OUTCOME_COMMITTED);
    response.set_version(decision.commit_timestamp());
    response.set_durability(decision.durability());
    *response.mutable_results() = decision.results();
  }
  auto value = std::make_shared<v1::Value>();
  value->set_data(outcome.SerializeAsString());
  return value;
}

}  // namespace

std::string encode_record(Timestamp version, const v1::Value& value) {
  const std::string& bytes = value.has_text() ? value.text() : value.data();
  std::string cell;
  cell.reserve(2 * kIntegerBytes + 1 + bytes.size());
  append_integer(cell, version);
  if (value.has_integer()) {
    cell += kIntegerKind;
    append_integer(cell, value.integer());
  } else {
    cell += value.has_text() ? kTextKind : kDataKind;
    cell += bytes;
  }
  return cell;
}

v1::Record decode_record(CellValue cell) {
  v1::Record record;
  if (!cell) return record;
  record.set_version(load_integer(*cell, 0));
  const char kind = cell->at(kIntegerBytes);
  if (kind == kIntegerKind) {
    record.mutable_value()->set_integer(static_cast<int64_t>(load_integer(*cell, kIntegerBytes + 1)));
    return record;
  }
  TWINSTORE_CHECK(kind == kTextKind || kind == kDataKind);
  cell->erase(0, kIntegerBytes + 1);
  *(kind == kTextKind ? record.mutable_value()->mutable_text() : record.mutable_value()->mutable_data()) =
      std::move(*cell);
  return record;
}

Timestamp get_commit_timestamp(std::string_view key, const std::string& cell) {
  return load_integer(cell, 0) - (key.starts_with(kExpiringKeyPrefix) ? kOutcomeRetention : 0);
}

std::string make_outcome_key(std::string_view transaction_id) {
  return std::string(1, kExpiringKeyPrefix).append(transaction_id);
}

std::optional<wire::StoredOutcome> decode_outcome(const v1::Record& record) {
  if (record.version() == 0) return std::nullopt;
  wire::StoredOutcome outcome;
  TWINSTORE_CHECK(outcome.ParseFromString(record.value().data()));
  return outcome;
}

void visit_writes(const std::shared_ptr<const wire::Prepare>& prepare, const wire::Decision& decision,
                  const WriteVisitor& visit) {
  int sum_index = 0;
  for (const v1::Mutation& mutation : prepare->mutations()) {
    if (mutation.has_put()) {
      visit(mutation.key(), decision.commit_timestamp(), {prepare, &mutation.put()});
    } else if (mutation.has_add()) {
      const wire::Sum& sum = decision.sums().at(sum_index++);
      auto value = std::make_shared<v1::Value>();
      value->set_integer(sum.value());
      visit(mutation.key(), sum.version(), std::move(value));
    } else {
      visit(mutation.key(), 0, nullptr);
    }
  }
  if (!prepare->transaction_id().empty()) {
    visit(make_outcome_key(prepare->transaction_id()), decision.commit_timestamp() + kOutcomeRetention,
          make_outcome_value(*prepare, decision));
  }
}

}  // namespace twinstore
