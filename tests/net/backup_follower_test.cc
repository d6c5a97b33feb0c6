// follow_cluster(), against a stub server whose feed has two volumes.
#include "backup/backup_follower.h"

#include <absl/strings/escaping.h>

#include <thread>

#include "backup/timeline.h"
#include "net/http_server.h"
#include "tests/net/cluster_fixture.h"
#include "twinstore/wire/change.pb.h"

namespace twinstore {
namespace {

// Of the repository's base, and of its last segment before the follower starts.
constexpr Timestamp kSavedVersion = 10;

// `indexes` has each volume's log index. Unless `next_bytes` is 0, the page has not read every volume.
v1::ReadChangesResponse make_page(Timestamp complete_version, std::initializer_list<uint64_t> indexes,
                                  uint32_t next_bytes = 0) {
  wire::ChangePosition position;
  position.mutable_indexes()->Assign(indexes.begin(), indexes.end());
  position.set_next_bytes(next_bytes);
  v1::ReadChangesResponse page;
  page.set_next_token(absl::WebSafeBase64Escape(position.SerializeAsString()));
  page.set_complete_version(complete_version);
  return page;
}

class BackupFollowerTest : public ClusterFixture, public HttpHandler {
 public:
  tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) override {
    return [this, target = head.target](const std::string&, const HttpResponder& respond) {
      if (v1::ListRestoresResponse response; target.ends_with("/ListRestores")) {
        response.add_keyspaces()->set_name("north");
        response.mutable_keyspaces(0)->set_volume_count(2);
        return respond({200, {}, response.SerializeAsString()});
      }
      if (!target.ends_with("/ReadChanges")) return respond({200, {}, ""});
      if (!std::filesystem::exists(last_segment_path_))
        return respond({200, {}, build_page_(++page_count_).SerializeAsString()});
      respond({403,
               {{"twinstore-not-applied", "true"}, {"content-type", "application/json"}},
               R"({"code": "permission_denied"})"});
    };
  }
  [[nodiscard]] HandlerLoad get_load() const override { return HandlerLoad::kNormal; }

 protected:
  void SetUp() override {
    ASSERT_TRUE(ObjectCipher::create_key_file(root / "key"));
    Repository repository = open_repository();
    wire::RepositoryCatalog catalog;
    RepositoryBase& base = *catalog.add_bases();
    base.set_first_segment(1);
    base.set_version(kSavedVersion);
    base.set_is_history_checked(true);
    wire::ChangeSegment segment;
    segment.set_complete_version(kSavedVersion);
    segment.set_next_token(make_page(kSavedVersion, {0, 0}).next_token());
    ASSERT_TRUE(repository.write_catalog(catalog) && repository.create_segment(0, segment));
  }

  Repository open_repository() { return Repository::open(root / "backup", root / "key").value(); }

  // Runs the follower until it has written `last_segment`. `build_page` gets each page's number, from 1.
  void run_follower(uint64_t last_segment, std::function<v1::ReadChangesResponse(uint64_t)> build_page) {
    last_segment_path_ = root / fmt::format("backup/changes-000000/{:010}", last_segment);
    build_page_ = std::move(build_page);
    HttpServerOptions options;
    options.listen_address = "127.0.0.1:0";
    const auto server =
        HttpServer::start(loop, load_tls(TlsRole::kHttpServer, "north-01"), options, *this).value();
    ClientConfig config;
    config.sites["north"] = {fmt::format("https://127.0.0.1:{}", server->get_port())};
    config.ca_file = root / "ca/ca.pem";
    const std::jthread server_thread([this] { loop.run(); });
    Repository repository = open_repository();
    const auto ignore_message = [](const std::string&) {};
    const Error error = follow_cluster(
        [&] { return BlockingClient::create(config); }, repository,
        {.schedule = {.base_interval = 24h, .retention = 24h}, .call_options = {.timeout = 60s}},
        {ignore_message, ignore_message});
    loop.stop();
    EXPECT_EQ(error.code, ErrorCode::kPermissionDenied) << error.message;
  }

  Timestamp read_restorable_version() {
    return list_timelines(open_repository()).value().back().last_version;
  }

 private:
  std::filesystem::path last_segment_path_;
  std::function<v1::ReadChangesResponse(uint64_t)> build_page_;
  uint64_t page_count_ = 0;
};

// After page 1, the cluster may have been rolled back. Only the second volume would report the divergence.
TEST_F(BackupFollowerTest, MomentIsNotRestorableIfAVolumeIsUnavailableAfterTheListOfRestores) {
  run_follower(1, [](uint64_t number) {
    v1::ReadChangesResponse page = make_page(kSavedVersion + number, {number, 1});
    page.set_has_unavailable_volume(number > 1);
    return page;
  });
  EXPECT_EQ(read_restorable_version(), kSavedVersion);
}

TEST_F(BackupFollowerTest, MomentIsNotRestorableIfFullPagesSkipAVolumeAfterTheListOfRestores) {
  run_follower(2, [](uint64_t number) { return make_page(kSavedVersion + number, {number, 1}, 1); });
  EXPECT_EQ(read_restorable_version(), kSavedVersion);
}

TEST_F(BackupFollowerTest, MomentIsRestorableOnceOnePageHasReadEveryVolume) {
  run_follower(1, [](uint64_t) { return make_page(kSavedVersion + 1, {1, 1}); });
  EXPECT_EQ(read_restorable_version(), kSavedVersion + 1);
}

TEST_F(BackupFollowerTest, MomentIsRestorableOnceSeveralFullPagesHaveReadEveryVolume) {
  run_follower(2, [](uint64_t number) {
    return make_page(kSavedVersion + number, {number / 2, (number + 1) / 2}, 1);
  });
  EXPECT_EQ(read_restorable_version(), kSavedVersion + 1);
}

TEST_F(BackupFollowerTest, OnlyABaseOfAnEarlierReleaseIsReplacedBeforeItsInterval) {
  const auto build_page = [](uint64_t number) { return make_page(kSavedVersion + number, {number, number}); };
  run_follower(1, build_page);
  Repository repository = open_repository();
  wire::RepositoryCatalog catalog = repository.get_catalog();
  ASSERT_EQ(catalog.bases_size(), 1);
  catalog.mutable_bases(0)->clear_is_history_checked();
  ASSERT_TRUE(repository.write_catalog(catalog));

  run_follower(2, build_page);
  catalog = open_repository().get_catalog();
  ASSERT_EQ(catalog.bases_size(), 2);
  EXPECT_TRUE(catalog.bases(1).is_history_checked());
}

}  // namespace
}  // namespace twinstore
