#include "module/queries/lists.h"

#include "base/encoding.h"

namespace clustermap::module {
namespace {

constexpr size_t kDefaultPageSize = 1000;
constexpr size_t kMaxPageBytes = abi::kMaxResponseBytes / 2;
constexpr size_t kMaxCursorBytes = abi::kMaxKeyBytes / 2;

// Writes `items` and `next_cursor`. A cursor is the position of the next item, in hexadecimal.
class PageWriter {
 public:
  explicit PageWriter(const Query& query)
      : query_(query), remaining_count_(query.parameters.get_number("limit", kDefaultPageSize)) {
    query.writer.write_key("items").begin_array();
  }

  std::string_view get_first_position() const { return query_.parameters.get_text("cursor"); }

  // Returns false, and writes nothing, if the page is full.
  bool add_item(std::string_view position, std::string_view key, std::string_view value) {
    if (remaining_count_ == 0 || query_.writer.get_text().size() > kMaxPageBytes) {
      next_cursor_ = encode_hex(position);
      return false;
    }
    --remaining_count_;
    map::write_item(query_.writer, query_.records, key, value);
    return true;
  }

  Status finish_page() {
    query_.writer.end_array();
    query_.writer.write_nullable_field("next_cursor", next_cursor_);
    return {};
  }

 private:
  const Query& query_;
  size_t remaining_count_;
  std::string next_cursor_;
};

}  // namespace

Status list_records(const Query& query, std::string_view prefix, RecordFilter is_selected) {
  PageWriter page(query);
  const bool is_index = is_index_key(prefix);
  const auto add_record = [&](std::string_view key, std::string_view value) {
    const std::string_view position = key.substr(prefix.size());
    if (is_index) {
      key = value;
      value = query.records.find_record(key).value_or("");
    }
    return (is_selected != nullptr && !is_selected(query.parameters, value)) || page.add_item(position, key, value);
  };
  query.records.scan_records(prefix, concatenate_text(prefix, page.get_first_position()), add_record);
  return page.finish_page();
}

Status list_selected_records(const Query& query, const std::map<std::string, std::string>& keys_by_position) {
  PageWriter page(query);
  for (const auto& [position, key] : keys_by_position) {
    const HostRecords::ReadScope scope(query.records);
    if (position >= page.get_first_position() &&
        !page.add_item(position, key, query.records.find_record(key).value_or("")))
      break;
  }
  return page.finish_page();
}

Status read_record(const Query& query, std::string_view key, std::string_view kind, std::string_view field,
                   const map::ItemDetails& details) {
  const auto value = query.records.find_record(key);
  if (!value)
    return make_error(kNotFound, field, kind, " ", truncate_input(query.parameters.get_text(field)), " does not exist");
  map::write_item(query.writer.write_key("item"), query.records, key, *value, &details);
  return {};
}

Status validate_cursor(JsonValue& value) {
  auto position = decode_hex(value.text);
  if (!position || position->size() > kMaxCursorBytes) return make_value_error("the next_cursor of the previous page");
  value.text = std::move(*position);
  return {};
}

}  // namespace clustermap::module
