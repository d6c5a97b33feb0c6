#include "common/text.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

TEST(TextTest, EscapesEveryControlCharacterAndNoLetter) {
  EXPECT_EQ(escape_text("Zo\u00eb\u00a0\u041f"), "Zo\u00eb\u00a0\u041f");
  EXPECT_EQ(escape_text("\x1b[2J\x7f"), R"(\033[2J\177)");
  EXPECT_EQ(escape_text("\u0080\u009b2J\u009f"), R"(\302\200\302\2332J\302\237)");
  EXPECT_EQ(quote_text("\x9b"), R"("\233")");
}

}  // namespace
}  // namespace twinstore
