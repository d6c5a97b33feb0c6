#include "net/cluster_directory.h"

#include <absl/strings/escaping.h>

#include <boost/json.hpp>
#include <map>
#include <set>
#include <span>

#include "common/address.h"
#include "common/check.h"
#include "common/files.h"
#include "common/process_config.h"
#include "common/token.h"
#include "net/certificate_authority.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;
using FileContents = std::map<fs::path, std::string>;

constexpr std::string_view kCaKeyFileName = "ca-key.pem";
// Every certificate that the CA has issued. Renewal keeps the key, so revocation must cover them all.
constexpr std::string_view kIssuedFileName = "issued.pem";

struct CaDirectory {
  CertificateAuthority authority;
  Topology topology;
  std::string topology_text;
  std::string revocation_list;
  std::string issued_certificates;
  // Held while the directory is in use.
  std::shared_ptr<void> lock;
};

// Also appends it to `ca.issued_certificates`.
Result<std::string> issue_process_certificate(CaDirectory& ca, const std::string& name, std::string key_pem,
                                              int valid_days) {
  CertificateRequest request{.name = name, .key_pem = std::move(key_pem), .valid_days = valid_days};
  std::vector<std::string> addresses;
  std::set<std::string> hosts;
  if (const NodeSpec* node = ca.topology.find_node(name)) {
    request.peer_id = node->id;
    addresses = {node->peer_address, node->client_address};
  } else if (const ControllerSpec* controller = ca.topology.find_controller(name)) {
    request.peer_id = controller->id;
    // etcd's JSON gateway dials its own member over loopback if that listens on all interfaces.
    hosts = {std::string(kControllerDnsName), "127.0.0.1"};
    addresses = {controller->peer_address, controller->etcd_client_address, controller->etcd_peer_address};
  } else {
    return make_error(ErrorCode::kNotFound, "{:?} is not a process in the topology", name);
  }
  for (const std::string& address : addresses) hosts.insert(parse_address(address)->host);
  request.hosts.assign(hosts.begin(), hosts.end());
  Result<std::string> certificate = ca.authority.issue_certificate(request);
  if (certificate) ca.issued_certificates += *certificate;
  return certificate;
}

std::string format_client_config(const Topology& topology, const TlsFiles& tls, const std::string& token) {
  boost::json::object sites;
  for (const std::string& name : topology.site_names) sites[name].emplace_array();
  for (const NodeSpec& node : topology.nodes) {
    sites[topology.site_names[node.site]].as_array().emplace_back(
        normalize_url("https://" + node.client_address));
  }
  const boost::json::object config = {{"sites", sites},
                                      {"ca_file", tls.ca_file.string()},
                                      {"crl_file", tls.crl_file.string()},
                                      {"token", token}};
  return boost::json::serialize(config) + "\n";
}

FileContents generate_process_files(CaDirectory& ca, const ProcessConfig& config, const fs::path& root) {
  const fs::path directory = root / config.name;
  const TlsFiles tls = get_tls_files(directory);
  const std::string key_pem = generate_key_pem();
  return {{directory / kConfigFileName, format_process_config(config)},
          {directory / kTopologyFileName, ca.topology_text},
          {tls.ca_file, ca.authority.get_certificate_pem()},
          {tls.crl_file, ca.revocation_list},
          {tls.key_file, key_pem},
          {tls.certificate_file,
           issue_process_certificate(ca, config.name, key_pem, kDefaultCertificateDays).value()}};
}

FileContents generate_files(const Topology& topology, const std::string& topology_text,
                            const fs::path& root) {
  const std::string token = "twinstore_" + generate_random_hex(32);
  ProcessConfig config{.cluster_id = generate_random_hex(16), .admin_token_hash = hash_token(token)};
  const CertificateAuthority authority = CertificateAuthority::create(config.cluster_id);
  CaDirectory ca{.authority = authority,
                 .topology = topology,
                 .topology_text = topology_text,
                 .revocation_list = authority.issue_revocation_list().value()};

  const fs::path ca_directory = root / kCaDirectoryName;
  FileContents files = {
      {ca_directory / kCaFileName, authority.get_certificate_pem()},
      {ca_directory / kCaKeyFileName, authority.get_key_pem()},
      {ca_directory / kTopologyFileName, topology_text},
      {get_tls_files(ca_directory).crl_file, ca.revocation_list},
      {root / "client.json", format_client_config(topology, get_tls_files(ca_directory), token)}};
  for (const ProcessSpec* process : topology.list_processes()) {
    config.name = process->name;
    files.merge(generate_process_files(ca, config, root));
  }
  files[ca_directory / kIssuedFileName] = ca.issued_certificates;
  return files;
}

// Appends each directory to `created` once it exists.
Result<> write_files(const FileContents& files, const fs::path& root, std::vector<fs::path>& created) {
  // The exclusive creation of all directories comes first, so that one of two concurrent runs fails.
  for (const auto& [path, contents] : files) {
    const fs::path directory = path.parent_path();
    if (directory == root || (!created.empty() && created.back() == directory)) continue;
    if (Result<> result = create_private_directory(directory); !result) return result;
    created.push_back(directory);
  }
  for (const auto& [path, contents] : files) {
    if (Result<> result = write_file_atomically(path, contents); !result) return result;
    if (path.parent_path() == root) created.push_back(path);
  }
  return {};
}

std::vector<std::string> list_process_names(const Topology& topology) {
  std::vector<std::string> names;
  for (const ProcessSpec* process : topology.list_processes()) names.push_back(process->name);
  return names;
}

// Records the issued certificates first, so that none exists that cannot be revoked.
Result<> replace_files(const fs::path& cluster_directory, const CaDirectory& ca, const FileContents& files) {
  const fs::path issued_path = cluster_directory / kCaDirectoryName / kIssuedFileName;
  if (Result<> result = write_file_atomically(issued_path, ca.issued_certificates); !result) return result;
  for (const auto& [path, contents] : files) {
    if (Result<> result = write_file_atomically(path, contents); !result) return result;
  }
  return {};
}

Result<CaDirectory> load_ca_directory(const fs::path& cluster_directory) {
  const fs::path ca_directory = cluster_directory / kCaDirectoryName;
  auto lock = lock_directory(ca_directory);
  if (!lock) return tl::unexpected(lock.error());
  std::map<std::string_view, std::string> inputs;
  for (const std::string_view file_name :
       {kCaFileName, kCaKeyFileName, kTopologyFileName, kCrlFileName, kIssuedFileName}) {
    Result<std::string> contents = read_file(ca_directory / file_name);
    if (!contents) return tl::unexpected(contents.error());
    inputs[file_name] = std::move(*contents);
  }
  auto authority = CertificateAuthority::load(inputs[kCaFileName], inputs[kCaKeyFileName]);
  if (!authority) return tl::unexpected(authority.error());
  auto topology = parse_topology(inputs[kTopologyFileName], (ca_directory / kTopologyFileName).string());
  if (!topology) return tl::unexpected(topology.error());
  return CaDirectory{std::move(*authority), std::move(*topology),    inputs[kTopologyFileName],
                     inputs[kCrlFileName],  inputs[kIssuedFileName], std::move(*lock)};
}

// The configuration of a controller, for the fields that all processes share. A removed controller's
// directory may have been deleted.
Result<ProcessConfig> load_shared_config(const fs::path& cluster_directory, const Topology& topology) {
  const auto get_path = [&](const ControllerSpec& spec) {
    return cluster_directory / spec.name / kConfigFileName;
  };
  std::error_code error;
  return load_process_config(
      get_path(*std::ranges::max_element(topology.controllers, {}, [&](const ControllerSpec& spec) {
        return fs::exists(get_path(spec), error);
      })));
}

// `ca` has the process in its topology already.
Result<> write_added_process(const fs::path& cluster_directory, CaDirectory& ca, const ProcessConfig& shared,
                             const std::string& name) {
  const ProcessConfig config{
      .name = name, .cluster_id = shared.cluster_id, .admin_token_hash = shared.admin_token_hash};
  FileContents files = generate_process_files(ca, config, cluster_directory);
  // The map has the current settings, which may differ from those that the cluster was created with.
  files[cluster_directory / name / kTopologyFileName] = remove_cluster_settings(ca.topology_text);
  Result<> created = create_private_directory(cluster_directory / name);
  if (!created && created.error().code != ErrorCode::kAlreadyExists) return created;
  return replace_files(cluster_directory, ca, files);
}

fs::path get_topology_path(const fs::path& cluster_directory, std::string_view name = kCaDirectoryName) {
  return cluster_directory / name / kTopologyFileName;
}

tl::unexpected<Error> make_unfinished_error(const Error& error) {
  return make_error(ErrorCode::kUnknown, "{}; the cluster map has changed, so repeat this command",
                    error.message);
}

v1::AddDisksRequest make_addition_request(const Topology& topology, const Addition& addition,
                                          const std::string& cluster_id) {
  const NodeSpec& node = *topology.find_node(addition.node_name);
  v1::AddDisksRequest request;
  request.set_cluster_id(cluster_id);
  request.set_node(node.name);
  request.set_site(topology.site_names[node.site]);
  request.set_peer_address(node.peer_address);
  request.set_client_address(node.client_address);
  request.set_machine(node.machine);
  request.set_source_node(addition.source_node);
  for (const DiskSpec& disk : std::span(node.disks).last(addition.disks.size())) {
    v1::AddDisksRequest::Disk& added = *request.add_disks();
    added.set_name(disk.name);
    added.set_disk_group(disk.group);
  }
  return request;
}

// Adds hardware to the cluster map and to a locked cluster directory.
class HardwareExtender {
 public:
  HardwareExtender(fs::path directory, CaDirectory ca, ProcessConfig config, v1::GetStatusResponse status,
                   const AdditionRegistrar& registrar)
      : directory_(std::move(directory)),
        ca_(std::move(ca)),
        config_(std::move(config)),
        status_(std::move(status)),
        registrar_(registrar) {}

  // Checks `addition` after those that were planned before, and chooses its disks' names. Changes nothing.
  Result<v1::ChangeResponse> plan_addition(Addition& addition) {
    std::optional<Error> first_error;
    for (;;) {
      const std::string table = format_provisional_table(addition, requests_.size());
      const Result<ExtendedTopology> planned = extend_text(planned_text_, table, addition, planned_status_);
      if (!planned) return tl::unexpected(first_error.value_or(planned.error()));
      v1::AddDisksRequest request = make_addition_request(planned->topology, addition, config_.cluster_id);
      request.set_is_dry_run(true);
      Result<v1::ChangeResponse> response = registrar_.add_disks(request);
      const std::string& first_name = request.disks(0).name();
      if (response) {
        request.set_is_dry_run(false);
        requests_.push_back(std::move(request));
        planned_text_ = planned->base_text + table;
        // No later addition of this command may drop this one.
        planned_status_.add_nodes()->set_name(addition.node_name);
        return response;
      }
      // The map refuses the name of a removed disk, which the file lacks if its addition was interrupted.
      if (!addition.site.empty() || response.error().code != ErrorCode::kAlreadyExists ||
          has_disk(first_name))
        return response;
      // A removed disk's table is no lost addition, and release 0.3.0 cannot read a file that omits it.
      if (is_disk_recorded(addition.node_name, first_name)) {
        return make_error(
            ErrorCode::kAlreadyExists,
            "the topology file reserves this directory for a removed disk; use another directory");
      }
      first_error = first_error.value_or(response.error());
      addition.first_disk_number = get_disk_number(first_name) + 1;
    }
  }

  // `addition` was the `index`th to be planned.
  Result<v1::ChangeResponse> apply_addition(Addition addition, size_t index) {
    const v1::AddDisksRequest& request = requests_.at(index);
    // Once the map has the names of a lost addition again, nothing shows that its table is outdated.
    if (const Result<> dropped = drop_conflicts(addition); !dropped) return tl::unexpected(dropped.error());
    const Result<v1::ChangeResponse> response = registrar_.add_disks(request);
    if (!response) return index == 0 ? response : make_unfinished_error(response.error());
    // The names of the disks must stay as planned if their ids replace those of a lost addition.
    if (addition.site.empty()) addition.first_disk_number = get_disk_number(request.disks(0).name());
    const Result<> written =
        record_addition(addition, format_addition(addition, response->node_id(), response->first_disk_id()));
    // No later addition of this command may drop this one.
    status_.add_nodes()->set_name(addition.node_name);
    return written ? response : make_unfinished_error(written.error());
  }

 private:
  [[nodiscard]] bool has_disk(const std::string& name) const {
    return std::ranges::count(status_.disks(), name, &v1::DiskStatus::name) > 0;
  }

  [[nodiscard]] bool is_disk_recorded(const std::string& node_name, const std::string& disk_name) const {
    const NodeSpec* node = ca_.topology.find_node(node_name);
    return node != nullptr && std::ranges::count(node->disks, disk_name, &DiskSpec::name) > 0;
  }

  [[nodiscard]] Result<ExtendedTopology> extend_text(const std::string& text, const std::string& table,
                                                     const Addition& addition,
                                                     const v1::GetStatusResponse& status,
                                                     std::string_view name = kCaDirectoryName) const {
    const std::string path = get_topology_path(directory_, name);
    return extend_topology(text, table, path, status).and_then([&](ExtendedTopology extended) {
      return skip_disk_names(std::move(extended), table, path, addition);
    });
  }

  // With ids that are higher than any in the topology, and distinct for each `index`.
  static std::string format_provisional_table(const Addition& addition, size_t index) {
    return format_addition(addition, kFirstControllerId - 1 - index,
                           kFirstProvisionalDiskId + (index * kMaxDisksPerNode));
  }

  Result<> drop_conflicts(const Addition& addition) {
    return extend_text(ca_.topology_text, format_provisional_table(addition, 0), {}, status_)
        .and_then([&](const ExtendedTopology& extended) -> Result<> {
          if (extended.base_text == ca_.topology_text) return {};
          report_dropped_nodes(extended);
          ca_.topology_text = extended.base_text;
          return write_file_atomically(get_topology_path(directory_), ca_.topology_text);
        });
  }

  static void report_dropped_nodes(const ExtendedTopology& extended) {
    for (const std::string& name : extended.dropped_nodes) {
      fmt::print(stderr,
                 "The cluster map has no node {}, and may give its id to another. Never start it with its "
                 "former directory.\n",
                 name);
    }
  }

  // A node's own topology may have other [storage] settings.
  [[nodiscard]] Result<> append_table(const std::string& name, const std::string& table,
                                      const Addition& addition) const {
    return read_file(get_topology_path(directory_, name)).and_then([&](const std::string& text) -> Result<> {
      if (text.ends_with(table)) return {};
      return extend_text(text, table, addition, status_, name)
          .and_then([&](const ExtendedTopology& extended) {
            return write_file_atomically(get_topology_path(directory_, name), extended.base_text + table);
          });
    });
  }

  // Writes the topology of ca/ last, so that an interrupted addition can be repeated.
  Result<> record_addition(const Addition& addition, const std::string& table) {
    Result<ExtendedTopology> extended = extend_text(ca_.topology_text, table, addition, status_);
    if (!extended) return tl::unexpected(extended.error());
    report_dropped_nodes(*extended);
    ca_.topology = std::move(extended->topology);
    ca_.topology_text = extended->base_text + table;
    const bool is_new_node = !addition.site.empty();
    Result<> written;
    if (is_new_node) written = write_added_process(directory_, ca_, config_, addition.node_name);
    if (!is_new_node || !addition.source_node.empty()) {
      if (written)
        written = append_table(is_new_node ? addition.source_node : addition.node_name, table, addition);
    } else if (!addition.machine.empty()) {
      std::error_code error;
      for (const NodeSpec& node : ca_.topology.nodes) {
        if (written && node.origin == addition.machine && node.name != addition.node_name &&
            fs::exists(directory_ / node.name, error))
          written = append_table(node.name, table, addition);
      }
    }
    return written.and_then(
        [&] { return write_file_atomically(get_topology_path(directory_), ca_.topology_text); });
  }

  const fs::path directory_;
  CaDirectory ca_;
  const ProcessConfig config_;
  v1::GetStatusResponse status_;
  const AdditionRegistrar& registrar_;
  // The topology and the status with the planned additions, and the request of each.
  std::string planned_text_ = ca_.topology_text;
  v1::GetStatusResponse planned_status_ = status_;
  std::vector<v1::AddDisksRequest> requests_;
};

}  // namespace

Result<std::vector<std::string>> create_cluster_directory(const fs::path& topology_file,
                                                          const fs::path& output_directory) {
  const Result<std::string> text = read_file(topology_file);
  if (!text) return tl::unexpected(text.error());
  const Result<Topology> topology = parse_topology(*text, topology_file.string());
  if (!topology) return tl::unexpected(topology.error());

  std::error_code error;
  fs::create_directories(output_directory, error);
  const fs::path root = error ? fs::path() : fs::canonical(output_directory, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot create directory {}: {}",
                      output_directory.string(), error.message());
  }
  const FileContents files = generate_files(*topology, *text, root);
  for (const auto& [path, contents] : files) {
    if (fs::exists(fs::symlink_status(path, error))) {
      return make_error(ErrorCode::kAlreadyExists, "{} already exists; init never overwrites a cluster",
                        path.string());
    }
  }
  std::vector<fs::path> created;
  if (const Result<> result = write_files(files, root, created); !result) {
    for (const fs::path& path : created) fs::remove_all(path, error);
    return tl::unexpected(result.error());
  }
  return list_process_names(*topology);
}

Result<std::vector<std::string>> renew_certificates(const fs::path& cluster_directory,
                                                    std::vector<std::string> names, int valid_days) {
  Result<CaDirectory> ca = load_ca_directory(cluster_directory);
  if (!ca) return tl::unexpected(ca.error());
  if (names.empty()) {
    names = list_process_names(ca->topology);
    // The topology keeps a removed process, whose directory may have been deleted.
    std::erase_if(names, [&](const std::string& name) {
      std::error_code error;
      if (fs::exists(cluster_directory / name, error) || error) return false;
      fmt::print(stderr, "Skipping {}: the directory {} does not exist.\n", name,
                 (cluster_directory / name).string());
      return true;
    });
  }

  FileContents files;
  for (const std::string& name : names) {
    const TlsFiles tls = get_tls_files(cluster_directory / name);
    Result<std::string> certificate = read_file(tls.key_file).and_then([&](const std::string& key_pem) {
      return issue_process_certificate(*ca, name, key_pem, valid_days);
    });
    if (!certificate) return tl::unexpected(certificate.error());
    files[tls.certificate_file] = std::move(*certificate);
  }
  return replace_files(cluster_directory, *ca, files).map([&] { return names; });
}

Result<std::vector<std::string>> revoke_certificates(const fs::path& cluster_directory,
                                                     const std::string& name, bool is_dry_run) {
  Result<CaDirectory> ca = load_ca_directory(cluster_directory);
  if (!ca) return tl::unexpected(ca.error());
  const auto list = ca->authority.issue_revocation_list(ca->revocation_list, ca->issued_certificates, name);
  if (!list) return tl::unexpected(list.error());
  const std::string key_pem = generate_key_pem();
  const auto certificate = issue_process_certificate(*ca, name, key_pem, kDefaultCertificateDays);
  if (!certificate) return tl::unexpected(certificate.error());

  const TlsFiles tls = get_tls_files(cluster_directory / name);
  FileContents files = {{tls.key_file, key_pem},
                        {tls.certificate_file, *certificate},
                        {cluster_directory / kCaDirectoryName / kCrlFileName, *list}};
  std::vector<std::string> names = list_process_names(ca->topology);
  for (const std::string& process : names) files[cluster_directory / process / kCrlFileName] = *list;
  // The directory of a removed process may have been deleted.
  std::error_code error;
  std::erase_if(files, [&](const auto& file) { return !fs::exists(file.first.parent_path(), error); });
  if (is_dry_run) return names;
  return replace_files(cluster_directory, *ca, files).map([&] { return names; });
}

Result<Topology> read_cluster_topology(const fs::path& cluster_directory) {
  return load_ca_directory(cluster_directory).map([](const CaDirectory& ca) { return ca.topology; });
}

Result<std::vector<v1::ChangeResponse>> extend_cluster_directory(const fs::path& cluster_directory,
                                                                 std::vector<Addition> additions,
                                                                 bool is_dry_run,
                                                                 const AdditionRegistrar& registrar) {
  Result<CaDirectory> ca = load_ca_directory(cluster_directory);
  if (!ca) return tl::unexpected(ca.error());
  Result<ProcessConfig> config = load_shared_config(cluster_directory, ca->topology);
  if (!config) return tl::unexpected(config.error());
  // Under the directory's lock, so that it has every addition that the files have.
  Result<v1::GetStatusResponse> status = registrar.get_status();
  if (!status) return tl::unexpected(status.error());
  HardwareExtender extender(cluster_directory, std::move(*ca), std::move(*config), std::move(*status),
                            registrar);
  std::vector<v1::ChangeResponse> responses;
  for (Addition& addition : additions) {
    Result<v1::ChangeResponse> response = extender.plan_addition(addition);
    if (!response) return tl::unexpected(response.error());
    responses.push_back(std::move(*response));
  }
  for (size_t index = 0; index < additions.size() && !is_dry_run; ++index) {
    Result<v1::ChangeResponse> response = extender.apply_addition(additions[index], index);
    if (!response) return tl::unexpected(response.error());
    responses[index] = std::move(*response);
  }
  return responses;
}

Result<v1::ChangeResponse> add_controller_directory(const fs::path& cluster_directory,
                                                    ControllerAddition addition, bool is_dry_run,
                                                    const ControllerRegistrar& register_controller) {
  Result<CaDirectory> ca = load_ca_directory(cluster_directory);
  if (!ca) return tl::unexpected(ca.error());
  const Result<ProcessConfig> config = load_shared_config(cluster_directory, ca->topology);
  if (!config) return tl::unexpected(config.error());
  if (addition.site.empty()) {
    const ControllerSpec* predecessor = ca->topology.find_controller(addition.predecessor);
    if (predecessor == nullptr)
      return make_error(ErrorCode::kNotFound, "{:?} is not a controller in the topology",
                        addition.predecessor);
    addition.site = predecessor->site == kWitnessSite ? std::string(kWitnessSiteName)
                                                      : ca->topology.site_names[predecessor->site];
  }
  const PeerId id = std::ranges::max_element(ca->topology.controllers, {}, &ControllerSpec::id)->id + 1;
  const fs::path topology_path = get_topology_path(cluster_directory);
  const auto parse_extended = [&](PeerId controller) {
    return parse_topology(ca->topology_text + format_controller_addition(addition, controller),
                          topology_path.string());
  };
  if (const Result<Topology> proposed = parse_extended(id); !proposed)
    return tl::unexpected(proposed.error());

  v1::AddControllerRequest request;
  request.set_cluster_id(config->cluster_id);
  request.set_id(id);
  request.set_name(addition.name);
  request.set_site(addition.site);
  request.set_peer_address(addition.peer_address);
  request.set_etcd_peer_address(addition.etcd_peer_address);
  request.set_predecessor(addition.predecessor);
  request.set_is_dry_run(true);
  Result<v1::ChangeResponse> response = register_controller(request);
  if (!response || is_dry_run) return response;
  // The dry run skips the ids of removed controllers. That of release 0.3.0 returns no id.
  request.set_id(std::max(id, response->node_id()));
  Result<Topology> topology = parse_extended(request.id());
  if (!topology) return tl::unexpected(topology.error());
  request.set_is_dry_run(false);
  response = register_controller(request);
  if (!response) return response;
  ca->topology = *std::move(topology);
  ca->topology_text += format_controller_addition(addition, request.id());
  // The topology comes last, so that an interrupted addition can be repeated.
  const Result<> written = write_added_process(cluster_directory, *ca, *config, addition.name).and_then([&] {
    return write_file_atomically(topology_path, ca->topology_text);
  });
  return written ? response : make_unfinished_error(written.error());
}

}  // namespace twinstore
