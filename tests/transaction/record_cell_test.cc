#include "transaction/record_cell.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

using namespace std::string_literals;

// These bytes are the stored format: changing them needs a migration.
TEST(RecordCell, KeepsItsStoredFormat) {
  v1::Value text;
  text.set_text("é");
  v1::Value data;
  data.set_data("");
  v1::Value integer;
  integer.set_integer(-2);
  const std::string version = "\0\0\0\0\0\0\1\2"s;
  for (const auto& [value, cell] : {std::pair(text, version + "té"), std::pair(data, version + "d"),
                                    std::pair(integer, version + "i\xff\xff\xff\xff\xff\xff\xff\xfe")}) {
    EXPECT_EQ(encode_record(258, value), cell);
    const v1::Record record = decode_record(cell);
    EXPECT_EQ(record.version(), 258);
    EXPECT_EQ(record.value().SerializeAsString(), value.SerializeAsString());
  }
  EXPECT_FALSE(decode_record(std::nullopt).has_value());
}

}  // namespace
}  // namespace twinstore
