#pragma once

// The store role keeps immutable, content-addressed blobs on a BlobDisk.
//
// It acknowledges a put only after fsync, and returns only content that matches its digest. It may start on an empty,
// old or corrupt disk: clients never rely on its "not found", and it restores its copies from the other stores.

#include <memory>
#include <string>
#include <vector>

#include "blob_store/blob_disk.h"
#include "cluster/cluster.h"

namespace gridse::protocol {

// `store_names` lists every store of the cluster, `name` included.
std::unique_ptr<Role> make_store_role(Environment& environment, const std::string& name,
                                      std::vector<std::string> store_names, std::shared_ptr<BlobDisk> disk,
                                      Duration period = kDefaultPeriod);

}  // namespace gridse::protocol
