#include "common/json_codec.h"

#include <google/protobuf/util/json_util.h>
#include <gtest/gtest.h>

#include "twinstore/v1/admin.pb.h"
#include "twinstore/v1/monitor.pb.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {
namespace {

TEST(JsonCodec, NoPublicMessageHasAMapField) {
  // The codec aborts on one. A map field declares a nested entry type.
  std::vector<const google::protobuf::Descriptor*> types;
  for (const auto* file : {v1::Record::descriptor()->file(), v1::GetStatusRequest::descriptor()->file(),
                           v1::GetStatisticsResponse::descriptor()->file()}) {
    for (int index = 0; index < file->message_type_count(); ++index)
      types.push_back(file->message_type(index));
  }
  ASSERT_GT(types.size(), 30);
  while (!types.empty()) {
    const google::protobuf::Descriptor* type = types.back();
    types.pop_back();
    EXPECT_EQ(type->map_key(), nullptr) << type->full_name();
    for (int index = 0; index < type->nested_type_count(); ++index) types.push_back(type->nested_type(index));
  }
}

// The protobuf library's converter is the reference, in both directions.
template <typename Message>
void expect_same_as_reference(const std::string& json) {
  SCOPED_TRACE(json);
  Message expected;
  ASSERT_TRUE(google::protobuf::util::JsonStringToMessage(json, &expected).ok());
  Message decoded;
  ASSERT_TRUE(decode_json(json, decoded));
  EXPECT_EQ(decoded.DebugString(), expected.DebugString());
  Message reparsed;
  ASSERT_TRUE(google::protobuf::util::JsonStringToMessage(encode_json(expected), &reparsed).ok());
  EXPECT_EQ(reparsed.DebugString(), expected.DebugString());
}

TEST(JsonCodecTest, AgreesWithTheProtobufLibrary) {
  expect_same_as_reference<v1::CommitRequest>(R"({"transaction_id": "a:\"\\", "conditions": [
      {"key": "é\u0000\n\ud83d\ude97", "version": "18446744073709551615"}, {"version": 1e3}, {"key": null}],
    "mutations": [{"put": {"text": ""}}, {"put": {"data": "+/8="}}, {"put": {"data": "-_8"}}, {"delete": {}},
      {"put": {"integer": 0}}, {"add": {"delta": -9223372036854775808, "returnValue": true}}]})");
  expect_same_as_reference<v1::GetRoutesResponse>(R"({"keyspaces": [{"owners": [-1, "2"]}]})");
  expect_same_as_reference<v1::GetStatusResponse>(
      R"({"health": "HEALTH_OK", "volumes": [{"id": 4294967295, "health": 2}, {"health": 99}], "summary": {}})");
  expect_same_as_reference<v1::GetStatisticsResponse>(R"({"latencyBoundsMs": [0.5, 2, "Infinity", "NaN"]})");
}

TEST(JsonCodecTest, IntegerIsExactOrRefused) {
  const auto decode_integer = [](const std::string& number) -> std::optional<int64_t> {
    v1::Value value;
    if (!decode_json(R"({"integer":)" + number + "}", value)) return std::nullopt;
    return value.integer();
  };
  EXPECT_EQ(decode_integer("7997738102630753.0"), 7997738102630753);
  EXPECT_EQ(decode_integer("-9.007199254740991E+15"), -9007199254740991);
  EXPECT_EQ(decode_integer("1200e-2"), 12);
  EXPECT_EQ(decode_integer("0.012e3"), 12);
  EXPECT_EQ(decode_integer("-0.0"), 0);
  for (const char* number : {"0.99999999999999999999", "1.5", "1e-400", "9007199254740992.0", "1e19", "01.0"})
    EXPECT_EQ(decode_integer(number), std::nullopt) << number;
  expect_same_as_reference<v1::Condition>(R"({"key": "\"1.0", "version": 2.0})");
}

TEST(JsonCodecTest, IgnoresPunctuationInStrings) {
  expect_same_as_reference<v1::GetRequest>(
      R"({"keys": ["", "\\", "\":", "\\\":{", "\\\\", "{", "\u001f", "\u007f"]})");
  v1::GetRequest request;
  EXPECT_FALSE(decode_json(R"({"keys": ["\\"], "keys": ["\""]})", request));
  EXPECT_FALSE(decode_json(R"({"keys": ["\")", request));
}

TEST(JsonCodecTest, PrintsDefaultScalars) {
  EXPECT_EQ(encode_json(v1::Record()), R"({"key":"","version":"0"})");
}

}  // namespace
}  // namespace twinstore
