#include "node/read_log_search.h"

#include <gmock/gmock.h>

#include "common/files.h"
#include "common/utc_time.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ReadLogSearchTest : public testing::Test {
 protected:
  void append_text(const std::string& text, const std::string& suffix = "") {
    ASSERT_TRUE(append_lines_to_file(path.string() + suffix, text));
  }

  // Calls `between_pages` before each page but the first.
  v1::SearchReadLogResponse search_key(const std::function<void()>& between_pages = [] {}) {
    v1::SearchReadLogRequest request;
    request.set_key("north/k");
    request.set_start_micros(start_micros);
    v1::SearchReadLogResponse found;
    for (;; between_pages()) {
      const v1::SearchReadLogResponse page = search_read_log(path, request).value();
      found.MergeFrom(page);
      if (page.next_cursor().empty()) return found;
      request.set_cursor(page.next_cursor());
    }
  }

  uint64_t start_micros = 0;
  TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "reads.log";
};

TEST_F(ReadLogSearchTest, FindsEachKindAndReportsWhatItCannotRead) {
  // The first line is in the format of release 0.2.0.
  append_text(R"({"time":"2027-01-08T14:03:07Z","token":"old","method":"Get","keys":["north/k"]}
{"token":"other","keys":["north/k2"],"transaction_id":"north/k"}
{"token":"inside","first_key":"north/a","last_key":"north/z","count":200}
{"token":"outside","first_key":"north/l","last_key":"north/z","count":200}
{"token":"sum","prefix":"north/","start_key":"north/k","aggregate":"true","keys":[]}
{"token":"other-sum","prefix":"north/","end_key":"north/k","aggregate":"true","keys":[]}
{"token":"torn","keys":["north/k"{"token":"next"}
{"token":"both","request_id":"3-10","keys":["north/k"],"changed_keys":["north/k"],"version":"5"}
{"token":"unknown","keys":[],"changed_keys":["north/k"]}
{"token":"unfinished","keys":["north/k"])");
  append_text("\x1f\x8b", ".2.gz");
  append_text("", ".3");
  append_text(R"({"token":"unrelated","keys":["north/k"]})"
              "\n",
              "2");
  const v1::SearchReadLogResponse found = search_key();
  std::vector<std::string> accesses;
  for (const v1::KeyAccess& access : found.accesses())
    accesses.push_back(fmt::format("{} {} {}", access.token_name(), v1::KeyAccess::Kind_Name(access.kind()),
                                   access.time_micros()));
  EXPECT_THAT(accesses, ElementsAre("old KIND_READ 1799416987000000", "inside KIND_RANGE_READ 0",
                                    "sum KIND_RANGE_READ 0", "both KIND_READ 16", "both KIND_CHANGE 16",
                                    "unknown KIND_UNKNOWN_CHANGE 0"));
  EXPECT_THAT(found.warnings(),
              testing::UnorderedElementsAre(HasSubstr("is damaged"), HasSubstr("decompress")));
}

TEST_F(ReadLogSearchTest, IncompleteLineDoesNotHideTheNext) {
  append_text(R"({"token":"torn","keys":["nor)");
  append_text(R"({"token":"next","keys":["north/k"]})"
              "\n");
  const v1::SearchReadLogResponse found = search_key();
  ASSERT_EQ(found.accesses_size(), 1);
  EXPECT_EQ(found.accesses(0).token_name(), "next");
}

TEST_F(ReadLogSearchTest, FindsALineFromBeforeTheClockSteppedBack) {
  append_text(R"({"time":"2099-01-02T00:00:00Z","token":"before","keys":["north/k"]})"
              "\n");
  const std::chrono::seconds time(parse_utc_time("2099-01-02T00:00:00Z").value());
  std::filesystem::last_write_time(path, std::chrono::file_clock::from_sys(std::chrono::sys_seconds(time)));
  append_text("{}\n");
  start_micros = std::chrono::microseconds(time).count();
  EXPECT_EQ(search_key().accesses_size(), 1);
}

TEST_F(ReadLogSearchTest, RotationDuringASearchSkipsAndRepeatsNothing) {
  constexpr int kLineCount = 3000;
  std::string lines;
  for (int index = 0; index < kLineCount; ++index)
    lines += fmt::format(R"({{"token":"{}","keys":["north/k","{}"]}})"
                         "\n",
                         index, std::string(1000, 'x'));
  append_text(lines);
  int rotation_count = 0;
  const v1::SearchReadLogResponse found = search_key([&] {
    if (++rotation_count > 2) return;
    std::filesystem::rename(path, fmt::format("{}.{}", path.string(), rotation_count));
    append_text("");
  });
  EXPECT_GE(rotation_count, 2);
  ASSERT_EQ(found.accesses_size(), kLineCount);
  for (int index = 0; index < kLineCount; ++index)
    ASSERT_EQ(found.accesses(index).token_name(), std::to_string(index));
  EXPECT_THAT(found.warnings(), testing::IsEmpty());
}

}  // namespace
}  // namespace twinstore
