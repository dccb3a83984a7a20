#include "simulation/trace_format.h"

#include <fmt/chrono.h>
#include <google/protobuf/text_format.h>

#include "common/digest.h"

namespace gridse::simulation {
namespace {

using google::protobuf::TextFormat;

constexpr std::size_t kPrintedByteCount = 3;

class ShortBytesPrinter final : public TextFormat::FastFieldValuePrinter {
 public:
  void PrintBytes(const std::string& bytes, TextFormat::BaseTextGenerator* generator) const override {
    generator->PrintString(encode_hex(bytes.substr(0, kPrintedByteCount)));
  }
};

std::string format_delay(const std::optional<protocol::Duration>& delay) {
  return delay ? fmt::format("{}", *delay) : "lost";
}

}  // namespace

std::string format_message(const protocol::Envelope& message) {
  TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetUseShortRepeatedPrimitives(true);
  printer.SetDefaultFieldValuePrinter(new ShortBytesPrinter());  // `printer` takes ownership.
  std::string text;
  printer.PrintToString(message, &text);
  return text;
}

std::string format_transaction(const protocol::Transaction& transaction,
                               const protocol::FaultModel::TransactionDelays& delays) {
  std::string text = fmt::format("[request {}, reply {}{}]", format_delay(delays.request), format_delay(delays.reply),
                                 delays.lagging_replica ? ", lagging" : "");
  for (const protocol::Comparison& comparison : transaction.comparisons) {
    text += fmt::format(" if {}@{}", comparison.key, comparison.mod_revision);
  }
  for (const protocol::Operation& operation : transaction.on_success) {
    text += fmt::format(" {} {}", std::array{"range", "put", "delete"}.at(operation.index()),
                        std::visit([](const auto& alternative) { return alternative.key; }, operation));
  }
  return text;
}

}  // namespace gridse::simulation
