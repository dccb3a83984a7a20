#include "synthetic/generator/dataset_union.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "common/file_io.h"

namespace gridse::synthetic {
namespace {

namespace ondemand = simdjson::ondemand;

struct FileExtent {
  std::streamoff offset;
  std::streamsize size;
};

// One JSON value of the union. It has either `text`, or `brackets` around `children` or `extents`.
struct Section {
  std::string key;  // empty for an element of an array
  std::string text;
  std::string_view brackets;
  std::vector<Section> children;
  std::vector<FileExtent> extents;

  Section& get_member(std::string_view member_key) {
    const auto member = std::ranges::find(children, member_key, &Section::key);
    return member != children.end() ? *member : children.emplace_back(std::string(member_key));
  }
};

bool is_array(ondemand::value value) { return value.type() == ondemand::json_type::array; }

std::string_view read_text(ondemand::value value) {
  if (value.is_scalar()) return value.raw_json_token();
  const std::string_view text =
      is_array(value) ? value.get_array().value().raw_json() : value.get_object().value().raw_json();
  return text.substr(0, text.find_last_of("]}") + 1);
}

template <typename Visitor>
void visit_members(ondemand::object object, Section& section, Visitor visit) {
  section.brackets = "{}";
  for (ondemand::field field : object) {
    Section& member = section.get_member(field.unescaped_key());
    visit(field.value(), member);
  }
}

std::string convert_to_object_form(std::string_view compact_elements, const nlohmann::json& attribute_names) {
  nlohmann::json elements = nlohmann::json::parse(compact_elements);
  for (nlohmann::json& element : elements) {
    const nlohmann::json values = std::exchange(element, nlohmann::json::object());
    for (std::size_t index = 0; index < values.size(); ++index) element.emplace(attribute_names[index], values[index]);
  }
  return elements.dump();
}

}  // namespace

class DatasetUnion::Merger {
 public:
  explicit Merger(const std::filesystem::path& temporary_path) {
    elements_.exceptions(std::ios::failbit | std::ios::badbit);
    elements_.open(temporary_path, std::ios::in | std::ios::out | std::ios::trunc);
    std::filesystem::remove(temporary_path);
  }

  void merge_dataset(std::string json) {
    json.reserve(json.size() + simdjson::SIMDJSON_PADDING);
    differing_attributes_.clear();
    ondemand::document document = parser_.iterate(json, json.capacity());
    visit_members(document.get_object(), root_, [this](ondemand::value value, Section& section) {
      if (value.is_scalar()) {
        section.text = read_text(value);
      } else if (section.key == "attributes") {
        merge_attributes(value, section);
      } else if (is_array(value)) {
        merge_batch(value, section);
      } else {
        merge_lists(value, section);
      }
    });
  }

  void write_union(const ByteSink& sink) {
    write_section(root_, sink);
    sink("\n");
  }

 private:
  // The first dataset with a component determines the attributes of its compact elements.
  void merge_attributes(ondemand::object attributes, Section& section) {
    visit_members(attributes, section, [this](ondemand::value value, Section& component) {
      const std::string_view names = read_text(value);
      if (component.text.empty()) component.text = names;
      if (component.text != names) differing_attributes_[component.key] = nlohmann::json::parse(names);
    });
  }

  void merge_batch(ondemand::array scenarios, Section& section) {
    section.brackets = "[]";
    std::size_t index = 0;
    for (const ondemand::object scenario : scenarios) {
      if (index == section.children.size()) section.children.emplace_back();
      merge_lists(scenario, section.children[index++]);
    }
  }

  void merge_lists(ondemand::object lists, Section& section) {
    visit_members(lists, section, [this](ondemand::value value, Section& list) {
      if (value.is_scalar()) {
        list.text = read_text(value);
        return;
      }
      list.brackets = is_array(value) ? "[]" : "{}";
      std::string text(read_text(value));
      if (differing_attributes_.contains(list.key))
        text = convert_to_object_form(text, differing_attributes_[list.key]);
      const FileExtent extent{elements_.tellp(), std::ssize(text) - 2};
      elements_.write(&text[1], extent.size);
      if (extent.size > 0) list.extents.push_back(extent);
    });
  }

  void write_section(const Section& section, const ByteSink& sink) {  // NOLINT(misc-no-recursion): at most 4 levels
    if (!section.key.empty()) sink(fmt::format("\"{}\":", section.key));
    if (section.brackets.empty()) {
      sink(section.text);
      return;
    }
    sink(section.brackets.substr(0, 1));
    std::string_view separator;
    for (const Section& child : section.children) {
      sink(std::exchange(separator, ",\n"));
      write_section(child, sink);
    }
    for (const auto [offset, size] : section.extents) {
      std::string text(static_cast<std::size_t>(size), '\0');
      elements_.seekg(offset).read(text.data(), size);
      sink(std::exchange(separator, ","));
      sink(text);
    }
    sink(section.brackets.substr(1));
  }

  ondemand::parser parser_;
  std::fstream elements_;
  Section root_;
  std::map<std::string, nlohmann::json> differing_attributes_;  // of the current dataset, by component
};

DatasetUnion::DatasetUnion(std::filesystem::path path) : path_(std::move(path)) {}
DatasetUnion::~DatasetUnion() = default;

void DatasetUnion::add_dataset(std::string json) {
  std::string previous = std::exchange(last_dataset_, std::move(json));
  if (previous.empty()) return;
  if (!merger_) merger_ = std::make_unique<Merger>(path_.string() + ".elements");
  merger_->merge_dataset(std::move(previous));
}

void DatasetUnion::write_file() {
  if (!merger_) {
    write_file_atomically(path_, last_dataset_);
    return;
  }
  merger_->merge_dataset(std::move(last_dataset_));
  write_file_atomically(path_, [this](const ByteSink& sink) { merger_->write_union(sink); });
  merger_.reset();
}

}  // namespace gridse::synthetic
