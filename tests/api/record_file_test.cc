#include "import/record_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "client/client_config.h"
#include "common/files.h"

namespace twinstore {
namespace {

using testing::HasSubstr;

class RecordFileTest : public testing::Test {
 protected:
  ~RecordFileTest() override { std::filesystem::remove(path); }

  // Returns the records in the JSON Lines format, or the error message.
  std::string read_records(const std::string& contents, RecordFormat format) {
    EXPECT_TRUE(write_file_atomically(path, contents));
    std::string output;
    const Result<> result = read_record_file(path, format, [&](const RecordRow& row) {
      append_record(row.record, row.expected_version, {}, output);
      return Result<>();
    });
    return result ? output : result.error().message;
  }

  const std::filesystem::path path = testing::TempDir() + fmt::format("records-{}", getpid());
};

TEST_F(RecordFileTest, EveryValueSurvivesARoundTrip) {
  std::vector<v1::Record> records;
  for (const std::string& text :
       std::vector<std::string>{"", " a ", "=1+1", "'x", "\"\r\n\n,;", "é", {"\0", 1}, "007"}) {
    records.emplace_back().mutable_value()->set_text(text);
  }
  records.emplace_back().mutable_value()->set_data(std::string("\xf8\0\xff", 3));
  records.emplace_back().mutable_value()->set_data("");
  records.emplace_back().mutable_value()->set_integer(INT64_MIN);
  for (const RecordFormat format : {RecordFormat{}, {.is_csv = true}, {.is_csv = true, .delimiter = '\t'}}) {
    std::string expected;
    std::string contents = format_file_header(format);
    for (v1::Record& record : records) {
      record.set_key("north/\"é\",\n ");
      append_record(record, 7, format, contents);
      append_record(record, std::nullopt, {}, expected);
    }
    EXPECT_EQ(read_records(contents, format), expected);
    if (format.is_csv) EXPECT_THAT(contents, HasSubstr("\"'=1+1\""));
  }
}

TEST_F(RecordFileTest, ReadsASpreadsheetFile) {
  EXPECT_EQ(read_records("\xEF\xBB\xBF Value ,KEY,\r\n\r\n,,\r\n007,north/a,", {.is_csv = true}),
            "{\"key\":\"north/a\",\"value\":{\"text\":\"007\"}}\n");
  EXPECT_THAT(read_records("\t\n;\n\"key\";value\nnorth/a;1,5", {.is_csv = true}), HasSubstr("\"1,5\""));
  EXPECT_THAT(read_records("sep=;\r\nkey;value\r\nnorth/a;1,5\r\n", {.is_csv = true}), HasSubstr("\"1,5\""));
  EXPECT_THAT(read_records("sep=,\nkey,value\nnorth/a ,1\n", {.is_csv = true}), HasSubstr(":3: key"));
}

TEST_F(RecordFileTest, ReadsVersionsOnlyOnRequest) {
  const RecordFormat csv{.is_csv = true, .reads_versions = true};
  const std::string expected = R"({"key":"north/a","version":"0","value":{"text":""}}
{"key":"north/b","value":{"text":""}}
{"key":"north/c","version":"1799350000000001","value":{"text":""}}
)";
  EXPECT_EQ(read_records(expected, {.reads_versions = true}), expected);
  EXPECT_EQ(read_records("key,version,value\nnorth/a,0,\nnorth/b,,\nnorth/c,1799350000000001,", csv),
            expected);
  for (const std::string version : {"1.79935E+15", "-1"}) {
    const std::string contents = "key,version,value\nnorth/a," + version + ",x";
    EXPECT_THAT(read_records(contents, csv), HasSubstr(":2: version is"));
    EXPECT_THAT(read_records(contents, {.is_csv = true}), HasSubstr(R"("north/a","value")"));
  }
}

TEST_F(RecordFileTest, NamesTheLineOfABadRow) {
  const std::string csv = "key,type,value\n\nnorth/a,text,\"two\nlines\"\n";
  for (const auto& [row, message] : std::vector<std::pair<std::string, std::string>>{
           {"north/b,integer,1.5", ":5: value \"1.5\" is not"},
           {"north/b,text,a,b", ":5: field 4 has no column name"},
           {"north/b,text", ":5: the row has 2 fields"},
           {"north/b,text,\"a\n\nb", ":5: a quoted field is never closed"},
           {"north/b,text,a\"b", ":5: misplaced quote"},
           {"north/b,text,\xe9", ":5: the row is not valid UTF-8"},
           {"north/b,data,***", ":5: the data value is not valid base64"},
           {"b,text,a", ":5: key is \"b\""}}) {
    EXPECT_THAT(read_records(csv + row, {.is_csv = true}), HasSubstr(message));
  }
  EXPECT_THAT(read_records("key, value\nnorth/a, b", {.is_csv = true}), HasSubstr(":2: the value and its"));
  EXPECT_THAT(read_records("", {.is_csv = true}), HasSubstr(":1: the file is empty"));
  EXPECT_THAT(read_records("key:value\n", {.is_csv = true}), HasSubstr("separated by commas"));
  EXPECT_THAT(read_records("\n{\"key\": \"north/a\"}\n", {}), HasSubstr(":2: expected"));
  EXPECT_THAT(read_records(R"({"key": "north/a", "value": {"integer": 9223372036854775808}})", {}),
              HasSubstr(":1: value"));
}

// Each byte of a row that spans lines is the last byte of the first block once.
TEST_F(RecordFileTest, RowsAndLineNumbersCrossBlocks) {
  for (const std::string ending : {"\n", "\r\n", "\r"}) {
    const std::string row = "north/b,\"1\"\"\n\"\"2\"" + ending;
    for (size_t offset = 0; offset <= row.size(); ++offset) {
      std::string contents = "key,value" + ending + "north/a,";
      contents.resize(kRecordFileBlockBytes - offset - ending.size(), 'x');
      contents.append(ending)
          .append(row)
          .append("north/c,")
          .append(kRecordFileBlockBytes, 'y')
          .append(ending);
      EXPECT_THAT(read_records(contents, {.is_csv = true}), HasSubstr(R"({"text":"1\"\n\"2"})"));
      EXPECT_THAT(read_records(contents + "north/d", {.is_csv = true}),
                  HasSubstr(":6: the row has 1 fields"));
    }
  }
}

TEST_F(RecordFileTest, BlocksKeepTheOrderOfRowsAndErrors) {
  for (const RecordFormat format : {RecordFormat{}, {.is_csv = true}}) {
    std::string contents = format_file_header(format);
    std::string expected;
    v1::Record record;
    while (contents.size() < 20 * kRecordFileBlockBytes) {
      record.set_key(fmt::format("north/{}", contents.size()));
      record.mutable_value()->set_text(std::string(contents.size() % 10007, 'x') + "\"\n");
      append_record(record, 7, format, contents);
      append_record(record, std::nullopt, {}, expected);
    }
    EXPECT_TRUE(read_records(contents, format) == expected);
    const std::string invalid_rows = contents + "a\"b\n";
    EXPECT_THAT(read_records(invalid_rows + invalid_rows, format),
                HasSubstr(fmt::format(":{}: ", std::ranges::count(invalid_rows, '\n'))));
  }
}

TEST_F(RecordFileTest, RefusesARowWithoutEnd) {
  const std::string text(size_t{70} << 20, 'x');
  EXPECT_THAT(read_records("\n" + text, {}), HasSubstr(":2: the row is longer"));
  EXPECT_THAT(read_records("key,value\nnorth/a,\"\n" + text, {.is_csv = true}),
              HasSubstr(":2: the row is longer"));
}

TEST_F(RecordFileTest, ClientConfigErrorNamesTheField) {
  const auto read_config = [&](const std::string& extra_field) {
    EXPECT_TRUE(write_file_atomically(
        path, R"({"sites": {"north": ["https://host:1/"]}, "ca_file": "ca.pem", "token": "t")" + extra_field +
                  "}"));
    return read_client_config(path);
  };
  EXPECT_EQ(read_config("")->ca_file, path.parent_path() / "ca.pem");
  EXPECT_EQ(read_config("")->sites.at("north").at(0), "https://host:1");
  EXPECT_THAT(read_config(R"(, "home": "north")").error().message, HasSubstr("\"home\""));
  EXPECT_THAT(read_config(R"(, "home_site": "west")").error().message, HasSubstr("\"west\""));
  EXPECT_THAT(read_config(",\n\n").error().message, HasSubstr("invalid JSON at line 3, column 1"));
}

}  // namespace
}  // namespace twinstore
