#include "backup/traversal.h"

#include <algorithm>
#include <map>
#include <span>
#include <unordered_set>

#include "cluster/log_keys.h"
#include "records/aggregate_keys.h"
#include "records/aggregates.pb.h"

namespace gridse::backup {
namespace {

namespace protobuf = google::protobuf;
using References = std::vector<TypedReference>;

// The gateway checks a batch's digests on its main thread.
constexpr std::size_t kBatchSize = 64;

const protobuf::Descriptor* get_message_type(const std::string& name) {
  const auto* type = protobuf::DescriptorPool::generated_pool()->FindMessageTypeByName("gridse.protocol." + name);
  if (type == nullptr) {
    throw std::logic_error(fmt::format("the message type {:?} is unknown", name));
  }
  return type;
}

void add_record_references(const protobuf::Descriptor* type, const std::string& bytes, References& references);

void add_references(const protobuf::Message& message, References& references) {
  const std::size_t first_index = references.size();
  if (const auto* archive = dynamic_cast<const protocol::LogArchive*>(&message)) {
    for (const std::string& record : archive->records()) {
      add_record_references(get_message_type(archive->record_type()), record, references);
    }
  }
  const protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const protobuf::FieldDescriptor* field : fields) {
    const int count = field->is_repeated() ? reflection.FieldSize(message, field) : 1;
    for (int index = 0; field->message_type() != nullptr && index < count; ++index) {
      const protobuf::Message& value = field->is_repeated() ? reflection.GetRepeatedMessage(message, field, index)
                                                            : reflection.GetMessage(message, field);
      if (const auto* reference = dynamic_cast<const BlobReference*>(&value)) {
        references.push_back({*reference, get_content_type(*field)});
      } else {
        add_references(value, references);
      }
    }
  }
  if (const auto* block = dynamic_cast<const protocol::AggregateBlock*>(&message)) {
    for (TypedReference& entry : std::span(references).subspan(first_index)) {
      entry.block_range.emplace().set_first_snapshot_id(block->first_start_ms());
      entry.block_range->set_last_snapshot_id(block->last_start_ms());
    }
  }
  // An unknown field could be a reference.
  if (!reflection.GetUnknownFields(message).empty()) {
    throw InputError("a {} has a field that this release does not know", message.GetTypeName());
  }
}

void add_record_references(const protobuf::Descriptor* type, const std::string& bytes, References& references) {
  const std::unique_ptr<protobuf::Message> record(
      protobuf::MessageFactory::generated_factory()->GetPrototype(type)->New());
  if (!record->ParseFromString(bytes)) {
    throw InputError("{} of {} bytes is malformed", type->name(), bytes.size());
  }
  add_references(*record, references);
}

class Traversal {
 public:
  Traversal(const BlobVisitor& visitor, protocol::SnapshotId first_retained_id)
      : visitor_(visitor), first_retained_id_(first_retained_id) {}

  void visit_references(const References& references) {
    Batch batch;
    for (const TypedReference& entry : references) {
      std::string key = entry.reference.SerializeAsString();
      const bool has_expired = !is_permanent(entry.reference) && entry.reference.snapshot_id() < first_retained_id_;
      if (!has_expired && !visited_keys_.contains(key) && !visitor_.should_skip(entry)) {
        batch.emplace(std::move(key), entry);
      }
      if (batch.size() == kBatchSize || (&entry == &references.back() && !batch.empty())) {
        visit_batch(std::exchange(batch, {}));
      }
    }
  }

 private:
  // By serialized reference.
  using Batch = std::map<std::string, TypedReference>;

  // Whether several snapshots can refer to the blob.
  static bool is_shared(const TypedReference& entry) {
    return is_permanent(entry.reference) || entry.type == protocol::LayoutIndex::descriptor() ||
           entry.type == protocol::Layout::descriptor() || entry.type == protocol::Plan::descriptor();
  }

  void visit_batch(Batch batch) {
    std::vector<BlobReference> references;
    for (const auto& [key, entry] : batch) {
      references.push_back(entry.reference);
    }
    std::vector<Blob> blobs = visitor_.read_blobs(references);
    std::erase_if(blobs, [](const Blob& blob) { return compute_digest(blob.content()) != blob.reference().digest(); });
    std::ranges::sort(blobs, {}, [](const Blob& blob) { return blob.reference().snapshot_id(); });
    References children;
    std::vector<std::string> shared_keys;
    for (const Blob& blob : blobs) {
      const auto entry = batch.extract(blob.reference().SerializeAsString());
      if (!entry) {
        throw std::runtime_error(fmt::format("blob {} was not requested", encode_hex(blob.reference().digest())));
      }
      if (entry.mapped().type != nullptr) {
        const std::size_t first_index = children.size();
        add_record_references(entry.mapped().type, blob.content(), children);
        for (TypedReference& child : std::span(children).subspan(first_index)) {
          if (!child.block_range) child.block_range = entry.mapped().block_range;
        }
      }
      if (is_shared(entry.mapped())) {
        shared_keys.push_back(entry.key());
      }
    }
    for (const auto& [key, entry] : batch) {
      visitor_.handle_missing_blob(entry);
      visited_keys_.insert(key);
    }
    visit_references(children);
    visitor_.visit_blobs(std::move(blobs));
    visited_keys_.insert(shared_keys.begin(), shared_keys.end());
  }

  const BlobVisitor& visitor_;
  protocol::SnapshotId first_retained_id_;
  // Of shared and missing blobs only.
  std::unordered_set<std::string> visited_keys_;
};

}  // namespace

void MissingBlobs::add_blob(const BlobReference& reference) {
  ++blob_count;
  if (is_permanent(reference)) {
    ++permanent_count;
  } else {
    first_snapshot_id = std::min(first_snapshot_id.value_or(reference.snapshot_id()), reference.snapshot_id());
    last_snapshot_id = std::max(last_snapshot_id, reference.snapshot_id());
  }
}

std::string MissingBlobs::format_message() const {
  return fmt::format("at least {} blobs are missing or corrupt ({} permanent{})", blob_count, permanent_count,
                     first_snapshot_id ? fmt::format(", {} of snapshots {} to {}", blob_count - permanent_count,
                                                     *first_snapshot_id, last_snapshot_id)
                                       : "");
}

MissingBlobError::MissingBlobError(const MissingBlobs& blobs, std::string_view consequence)
    : std::runtime_error(fmt::format("{}. {}", blobs.format_message(), consequence)) {}

std::vector<protocol::KeyValue> list_entries(const Checkpoint& checkpoint, std::string_view prefix) {
  std::vector<protocol::KeyValue> entries;
  for (const Checkpoint::Entry& entry : checkpoint.entries()) {
    if (entry.key().starts_with(prefix)) entries.push_back({entry.key(), entry.value()});
  }
  return entries;
}

protocol::SnapshotId get_first_retained_id(const Checkpoint& checkpoint) {
  return std::max(get_commit_head(checkpoint).record.first_retained_snapshot_id(),
                  checkpoint.omissions().first_retained_snapshot_id());
}

void traverse_blobs(const Checkpoint& checkpoint, const BlobVisitor& visitor,
                    const std::vector<TypedReference>& additional_roots) {
  References references = additional_roots;
  for (const Checkpoint::Entry& entry : checkpoint.entries()) {
    if (entry.key() == protocol::kCalibrationKey) {
      add_record_references(protocol::CalibrationProgress::descriptor(), entry.value(), references);
    }
    if (entry.key().starts_with(protocol::kAggregateStatePrefix)) {
      add_record_references(protocol::AggregateState::descriptor(), entry.value(), references);
    }
    if (entry.key().starts_with(protocol::kAlarmPagePrefix)) {
      add_record_references(protocol::AggregatePage::descriptor(), entry.value(), references);
    }
    for (const protocol::LogKeys& log : {protocol::kCommitLog, protocol::kTopologyLog}) {
      if (log.is_archive_key(entry.key())) {
        add_record_references(protocol::ArchiveRecord::descriptor(), entry.value(), references);
      } else if (entry.key().starts_with(log.prefix)) {
        add_record_references(get_message_type(log.record_type), entry.value(), references);
      }
    }
  }
  traverse_references(references, visitor, get_first_retained_id(checkpoint));
}

void traverse_references(const std::vector<TypedReference>& roots, const BlobVisitor& visitor,
                         protocol::SnapshotId first_retained_id) {
  Traversal(visitor, first_retained_id).visit_references(roots);
}

const protobuf::Descriptor* find_content_type(const std::string& name) {
  return name.empty() ? nullptr : get_message_type(name);
}

const protobuf::Descriptor* get_content_type(const protobuf::FieldDescriptor& field) {
  if (!field.options().HasExtension(protocol::content_type)) {
    throw std::logic_error(field.full_name() + " lacks the content_type option");
  }
  return find_content_type(field.options().GetExtension(protocol::content_type));
}

}  // namespace gridse::backup
