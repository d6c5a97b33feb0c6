#include <absl/strings/str_replace.h>
#include <openssl/sha.h>

#include <boost/json.hpp>

#include "net/background_state_file.h"
#include "tests/net/cluster_fixture.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;
using ClusterDirectory = ClusterFixture;
using StateFileTest = ClusterFixture;

TEST_F(ClusterDirectory, ClientUrlsHaveBracketsOnlyAroundIpv6Addresses) {
  const std::string topology =
      absl::StrReplaceAll(read_file(get_example_path()).value(),
                          {{"127.0.0.1:7001", "[::1]:7001"}, {"127.0.0.1:7101", "[127.0.0.1]:7101"}});
  ASSERT_TRUE(write_file_atomically(root / "brackets.toml", topology));
  create_cluster_directory(root / "brackets.toml", root / "brackets").value();
  const std::string config = read_file(root / "brackets/client.json").value();
  EXPECT_THAT(config, HasSubstr("https://[::1]:7001"));
  EXPECT_THAT(config, HasSubstr("https://127.0.0.1:7101"));
}

TEST_F(ClusterDirectory, IsPrivateAndHoldsOnlyTheHashOfTheToken) {
  const boost::json::value client = boost::json::parse(read_file(root / "client.json").value());
  const std::string token(client.at("token").as_string());
  EXPECT_EQ(client.at("sites").at("south").at(0).as_string(), "https://127.0.0.1:7101");
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry.path();
    if (entry.is_regular_file() && entry.path().filename() != "client.json") {
      EXPECT_THAT(read_file(entry.path()).value(), testing::Not(HasSubstr(token)));
    }
  }
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), hash.data());
  const wire::MapUpdate map = make_initial_map(load_process_config(root / "witness/config.toml").value());
  EXPECT_EQ(map.settings().tokens(0).hash(), std::string(hash.begin(), hash.end()));
}

TEST_F(ClusterDirectory, RefusesToOverwrite) {
  const std::string key = read_file(root / "ca/ca-key.pem").value();
  EXPECT_EQ(create_cluster_directory(get_example_path(), root).error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(read_file(root / "ca/ca-key.pem").value(), key);

  fs::create_directories(root / "other/south-01/d01");
  EXPECT_EQ(create_cluster_directory(get_example_path(), root / "other").error().code,
            ErrorCode::kAlreadyExists);
  EXPECT_TRUE(fs::exists(root / "other/south-01/d01"));
  EXPECT_FALSE(fs::exists(root / "other/ca"));
}

TEST_F(ClusterDirectory, ConfigAcceptsAppendedDialOverrides) {
  const fs::path path = root / "north-01/config.toml";
  EXPECT_TRUE(
      write_file_atomically(path, read_file(path).value() + "\"127.0.0.1:7151\" = \"127.0.0.1:9000\"\n"));
  const ProcessConfig config = load_process_config(path).value();
  EXPECT_EQ(config.dial_overrides.at("127.0.0.1:7151"), "127.0.0.1:9000");
  EXPECT_EQ(format_process_config(config), read_file(path).value());
}

TEST_F(ClusterDirectory, RenewalChangesOnlyNamedCertificatesOrNone) {
  const auto read_certificate = [&](const char* name) {
    return read_file(root / name / "certificate.pem").value();
  };
  const std::string north = read_certificate("north-01");
  const std::string south = read_certificate("south-01");
  EXPECT_FALSE(renew_certificates(root, {"north-01", "east-01"}, 30));
  EXPECT_EQ(read_certificate("north-01"), north);

  const auto tls = load_tls(TlsRole::kPeer, "north-01");
  ASSERT_TRUE(renew_certificates(root, {"north-01"}, 30));
  EXPECT_NE(read_certificate("north-01"), north);
  EXPECT_EQ(read_certificate("south-01"), south);
  EXPECT_TRUE(tls->reload());
}

TEST_F(ClusterDirectory, RenewalOfAllSkipsANodeWhoseDirectoryWasDeleted) {
  fs::remove_all(root / "north-01");
  const auto names = renew_certificates(root, {}, 30);
  ASSERT_TRUE(names);
  EXPECT_THAT(*names,
              testing::AllOf(testing::Contains("south-01"), testing::Not(testing::Contains("north-01"))));
  EXPECT_FALSE(renew_certificates(root, {"north-01"}, 30));
  fs::remove(root / "south-01/key.pem");
  EXPECT_FALSE(renew_certificates(root, {}, 30));
}

TEST_F(ClusterDirectory, ReloadRefusesExpiredOrMismatchedCertificate) {
  const auto tls = load_tls(TlsRole::kPeer, "north-01");
  const auto* handle = tls->get_native_handle();
  ASSERT_TRUE(renew_certificates(root, {"north-01"}, -1));
  EXPECT_THAT(tls->reload().error().message, HasSubstr("expired"));
  fs::copy_file(root / "south-01/certificate.pem", root / "north-01/certificate.pem",
                fs::copy_options::overwrite_existing);
  EXPECT_THAT(tls->reload().error().message, HasSubstr("key.pem"));
  EXPECT_EQ(tls->get_native_handle(), handle);
}

TEST_F(StateFileTest, KeepsLatestValueAndDetectsDamage) {
  const fs::path path = root / "state";
  const std::string value("a\n\0b", 4);
  const auto file = open_state_file(path).value();
  EXPECT_EQ(file->load(), "");
  file->store("earlier");
  file->store(value);
  ASSERT_TRUE(wait_until([&] { return open_state_file(path).value()->load() == value; }));

  EXPECT_TRUE(write_file_atomically(path, read_file(path).value() + "x"));
  EXPECT_EQ(open_state_file(path).error().code, ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace twinstore
