#include "simulation/load/meter.h"

#include <jemalloc/jemalloc.h>

namespace gridse::simulation {
namespace {

std::string get_message_type(const google::protobuf::Message& message) {
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  const auto body = std::ranges::find_if(fields, &google::protobuf::FieldDescriptor::real_containing_oneof);
  return body == fields.end() ? "empty" : std::string((*body)->name());
}

std::string describe_message(const protocol::Envelope& message) {
  if (message.has_store()) {
    return "store " + get_message_type(message.store());
  }
  if (message.range().has_result()) {
    return message.range().result().has_certificate() ? "range certificate" : "range factor";
  }
  return message.has_range() ? "range " + get_message_type(message.range()) : get_message_type(message);
}

std::size_t count_written_bytes(const protocol::Transaction& transaction) {
  std::size_t byte_count = 0;
  for (const protocol::Operation& operation : transaction.on_success) {
    if (const auto* put = std::get_if<protocol::PutOperation>(&operation)) {
      byte_count += put->key.size() + put->value.size();
    }
  }
  return byte_count;
}

std::uint64_t read_deallocated_bytes() {
  std::uint64_t byte_count = 0;
  std::size_t size = sizeof(byte_count);
  mallctl("thread.deallocated", &byte_count, &size, nullptr, 0);
  return byte_count;
}

}  // namespace

Traffic NodeLoad::sum_traffic() const {
  Traffic sum;
  for (const auto& [type, part] : traffic) {
    sum.message_count += part.message_count;
    sum.byte_count += part.byte_count;
  }
  return sum;
}

ClusterLoad combine_loads(const ClusterLoad& first, double first_weight, const ClusterLoad& second,
                          double second_weight) {
  ClusterLoad result;
  for (const auto& [load, weight] : {std::pair(&first, first_weight), std::pair(&second, second_weight)}) {
    for (const auto& [name, node] : *load) {
      result[name].cpu_time_ms += weight * node.cpu_time_ms;
      for (const auto& [type, traffic] : node.traffic) {
        result[name].traffic[type].message_count += weight * traffic.message_count;
        result[name].traffic[type].byte_count += weight * traffic.byte_count;
      }
    }
  }
  return result;
}

LoadMeter::LoadMeter(protocol::Simulation& simulation) {
  protocol::FaultModel& model = simulation.get_fault_model();
  model.get_message_delays = [this](const std::string& sender, const std::string& receiver,
                                    const protocol::Envelope& message) {
    add_message(sender, receiver, describe_message(message), message.ByteSizeLong());
    return std::vector{protocol::Duration(1)};
  };
  model.get_transaction_delays = [this](const std::string& sender, const protocol::Transaction& transaction) {
    add_message(sender, kEtcdName, "transaction", count_written_bytes(transaction));
    return protocol::FaultModel::TransactionDelays();
  };
  model.run_callback = [this](const std::string& name, const protocol::Callback& callback) {
    const auto start_time = std::chrono::steady_clock::now();
    callback();
    load_[name].cpu_time_ms +=
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time).count();
  };
}

void LoadMeter::add_message(const std::string& sender, const std::string& receiver, const std::string& type,
                            std::size_t byte_count) {
  for (const std::string* name : {&sender, &receiver}) {
    Traffic& traffic = load_[*name].traffic[type];
    traffic.message_count += 1;
    traffic.byte_count += static_cast<double>(byte_count);
  }
}

std::uint64_t measure_freed_bytes(protocol::SimulatedNode& node) {
  const std::uint64_t previous_count = read_deallocated_bytes();
  node.kill();
  node.get_membership() = {};
  return read_deallocated_bytes() - previous_count;
}

}  // namespace gridse::simulation
