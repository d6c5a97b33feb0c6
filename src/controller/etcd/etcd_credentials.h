#pragma once

// etcd reads its certificate, key and revocation list at each handshake. It therefore gets copies, which
// change only when the controller has accepted the operator's files.

#include "common/process_config.h"

namespace twinstore {

// The certificate and the key share one file, so that they are replaced together.
TlsFiles get_etcd_tls_files(const ProcessConfig& config);

// Copies the controller's TLS files for etcd, unless they are invalid. Blocks on the disk.
Result<> install_etcd_credentials(const ProcessConfig& config);

}  // namespace twinstore
