#pragma once

#include <CLI/CLI.hpp>

namespace gridse::cli {

// Each subcommand's file defines one constant of this type. `configure` adds the options and the callback.
// The callback reports failure by throwing: InputError exits with 2, CLI::RuntimeError with its code, others with 1.
struct SubcommandRegistration {
  SubcommandRegistration(const char* name, const char* description, void (*configure)(CLI::App&)) noexcept;
};

}  // namespace gridse::cli
