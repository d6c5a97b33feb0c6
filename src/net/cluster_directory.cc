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

// JSON's string escapes are valid in TOML.
std::string format_field(std::string_view key, const auto& value) {
  return fmt::format("{} = {}\n", key, boost::json::serialize(boost::json::value_from(value)));
}

std::string format_controller_addition(const ControllerAddition& addition, PeerId id) {
  return "\n[[controller_additions]]\n" + format_field("id", id) + format_field("name", addition.name) +
         format_field("site", addition.site) + format_field("peer_address", addition.peer_address) +
         format_field("etcd_peer_address", addition.etcd_peer_address) +
         format_field("etcd_client_address", addition.etcd_client_address) +
         (addition.data_directory.empty() ? "" : format_field("data_directory", addition.data_directory));
}

std::string format_addition(const Addition& addition, NodeId node, DiskId first_disk) {
  std::string text = "\n[[additions]]\n";
  const auto append_field = [&](std::string_view key, const auto& value) {
    text += format_field(key, value);
  };
  append_field("name", addition.node_name);
  if (!addition.site.empty()) {
    append_field("node_id", node);
    append_field("site", addition.site);
    append_field("peer_address", addition.peer_address);
    append_field("client_address", addition.client_address);
  }
  if (!addition.disk_group.empty()) append_field("disk_group", addition.disk_group);
  if (!addition.machine.empty()) append_field("machine", addition.machine);
  addition.source_node.empty() ? append_field("first_disk_id", first_disk)
                               : append_field("source_node", addition.source_node);
  append_field("disks", addition.disks);
  return text;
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

// Writes the topology last, so that an interrupted addition can be repeated.
Result<v1::ChangeResponse> finish_addition(const fs::path& cluster_directory, const CaDirectory& ca,
                                           Result<> written, const v1::ChangeResponse& response) {
  if (written)
    written =
        write_file_atomically(cluster_directory / kCaDirectoryName / kTopologyFileName, ca.topology_text);
  if (written) return response;
  return make_error(ErrorCode::kUnknown, "{}; the cluster map has the addition, so repeat this command",
                    written.error().message);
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

Result<v1::ChangeResponse> extend_cluster_directory(const fs::path& cluster_directory,
                                                    const Addition& addition,
                                                    const AdditionRegistrar& register_addition) {
  Result<CaDirectory> ca = load_ca_directory(cluster_directory);
  if (!ca) return tl::unexpected(ca.error());
  const Result<ProcessConfig> config = load_shared_config(cluster_directory, ca->topology);
  if (!config) return tl::unexpected(config.error());

  const fs::path topology_path = cluster_directory / kCaDirectoryName / kTopologyFileName;
  const auto parse_extended = [&](NodeId node, DiskId first_disk) {
    return parse_topology(ca->topology_text + format_addition(addition, node, first_disk),
                          topology_path.string());
  };
  // Provisional ids, higher than any that the topology holds.
  const Result<Topology> proposed = parse_extended(kFirstControllerId - 1, kMaxNodeCount * kMaxDisksPerNode);
  if (!proposed) return tl::unexpected(proposed.error());
  Result<v1::ChangeResponse> response =
      register_addition(make_addition_request(*proposed, addition, config->cluster_id));
  if (!response || response->map_revision() == 0) return response;
  const Result<Topology> topology = parse_extended(response->node_id(), response->first_disk_id());
  if (!topology) return tl::unexpected(topology.error());

  const std::string addition_text = format_addition(addition, response->node_id(), response->first_disk_id());
  ca->topology = *topology;
  ca->topology_text += addition_text;
  const bool is_new_node = !addition.site.empty();
  Result<> written;
  if (is_new_node) written = write_added_process(cluster_directory, *ca, *config, addition.node_name);
  // A node's own topology may have other [storage] settings.
  const auto append_addition = [&](const std::string& name) {
    const fs::path path = cluster_directory / name / kTopologyFileName;
    return read_file(path).and_then([&](const std::string& text) {
      return write_file_atomically(path, text.ends_with(addition_text) ? text : text + addition_text);
    });
  };
  if (!is_new_node || !addition.source_node.empty()) {
    if (written) written = append_addition(is_new_node ? addition.source_node : addition.node_name);
  } else if (!addition.machine.empty()) {
    std::error_code error;
    for (const NodeSpec& node : topology->nodes) {
      if (written && node.origin == addition.machine && node.name != addition.node_name &&
          fs::exists(cluster_directory / node.name, error))
        written = append_addition(node.name);
    }
  }
  return finish_addition(cluster_directory, *ca, written, *response);
}

Result<v1::ChangeResponse> add_controller_directory(const fs::path& cluster_directory,
                                                    ControllerAddition addition,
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
  ca->topology_text += format_controller_addition(addition, id);
  Result<Topology> topology =
      parse_topology(ca->topology_text, (cluster_directory / kCaDirectoryName / kTopologyFileName).string());
  if (!topology) return tl::unexpected(topology.error());
  ca->topology = *std::move(topology);

  v1::AddControllerRequest request;
  request.set_cluster_id(config->cluster_id);
  request.set_id(id);
  request.set_name(addition.name);
  request.set_site(addition.site);
  request.set_peer_address(addition.peer_address);
  request.set_etcd_peer_address(addition.etcd_peer_address);
  request.set_predecessor(addition.predecessor);
  Result<v1::ChangeResponse> response = register_controller(std::move(request));
  if (!response || response->map_revision() == 0) return response;
  return finish_addition(cluster_directory, *ca,
                         write_added_process(cluster_directory, *ca, *config, addition.name), *response);
}

}  // namespace twinstore
