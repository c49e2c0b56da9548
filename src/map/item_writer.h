#pragma once

#include <functional>
#include <vector>

#include "base/encoding.h"
#include "base/record_reader.h"
#include "map/json_writer.h"
#include "map/record_codec.h"
#include "map/schema.h"

// Writes a record as JSON from the declarations of its fields.
namespace clustermap::map {

// What a read of one record adds to its item, because it comes from other records.
struct ItemDetails {
  std::optional<uint64_t> pg_count;  // Of a daemon.
};

// Writes one field of an item, or applies its Presence if the value is zero or empty.
class FieldWriter {
 public:
  FieldWriter(JsonWriter& writer, const RecordReader& records, const Field& field, const ItemDetails* details)
      : writer_(writer), records_(records), field_(field), details_(details) {}

  const RecordReader& get_records() const { return records_; }
  // Null unless the request reads only this record.
  const ItemDetails* get_details() const { return details_; }

  // Returns the writer for the value, or null if the value must not be written.
  JsonWriter* begin_value(bool is_empty = false) {
    if (!is_empty || field_.presence == kRequired) return &writer_.write_key(field_.name);
    if (field_.presence == kNullable) writer_.write_field(field_.name, std::nullopt);
    return nullptr;
  }

  template <typename Value>
  void write_value(const Value& value) {
    if (JsonWriter* writer = begin_value(value == Value())) writer->write_value(value);
  }
  void write_value(const flatbuffers::String* text) { write_value(to_view(text)); }
  void write_value(const flatbuffers::Vector<uint8_t>* bytes) { write_value(encode_base64(to_view(bytes))); }
  template <typename Element>
  void write_value(const flatbuffers::Vector<Element>* elements) {
    write_list(elements, std::identity());
  }
  // Writes the choice with this index, or "unknown".
  template <typename Enum>
    requires std::is_enum_v<Enum>
  void write_value(const Enum& index) {
    write_value(get_choice(field_.type, static_cast<size_t>(index)));
  }

  // `elements` may be null.
  template <typename Element>
  void write_list(const flatbuffers::Vector<Element>* elements, const auto& convert_element) {
    JsonWriter* writer = begin_value(elements == nullptr);
    if (writer == nullptr) return;
    writer->begin_array();
    for (size_t index = 0; index < flatbuffers::VectorLength(elements); ++index) {
      if constexpr (std::integral<Element>) {
        writer->write_value(convert_element(elements->Get(index)));
      } else {
        writer->write_value(convert_element(to_view(elements->Get(index))));
      }
    }
    writer->end_array();
  }

  static std::string_view get_choice(const ValueType& type, size_t index) {
    return index < type.choices.size() ? type.choices[index] : "unknown";
  }

 private:
  JsonWriter& writer_;
  const RecordReader& records_;
  const Field& field_;
  const ItemDetails* details_;
};

template <typename Table>
struct ItemField {
  Field field;
  void (*write_field)(FieldWriter&, const Table&);
};

// An ItemField::write_field for a FlatBuffers accessor, such as &fb::Daemon::host.
template <auto kAccessor, typename Table>
void write_member(FieldWriter& writer, const Table& record) {
  writer.write_value((record.*kAccessor)());
}

struct ItemType {
  std::string_view prefix;
  std::string_view kind;
  Documentation schema_name;
  // Returns false, and writes nothing, if `value` is malformed.
  bool (*write_fields)(JsonWriter&, const RecordReader&, std::string_view value, const ItemDetails*);
  std::vector<Field> (*list_fields)();
};

inline constexpr Field kVersionField{"version", kUnsigned, "The `log_index` of the record's last write"};

// `kFields` is an array of ItemField<Table>, without `version`.
template <typename Table, const auto& kFields>
consteval ItemType make_item_type(std::string_view prefix, std::string_view kind, Documentation schema_name) {
  const auto write_fields = [](JsonWriter& writer, const RecordReader& records, std::string_view value,
                               const ItemDetails* details) {
    const auto* record = decode_record<Table>(value);
    if (record == nullptr) return false;
    for (const auto& [field, write_field] : kFields) {
      FieldWriter field_writer(writer, records, field, details);
      write_field(field_writer, *record);
    }
    writer.write_field(kVersionField.name, record->version());
    return true;
  };
  const auto list_fields = [] {
    std::vector<Field> fields;
    for (const auto& item_field : kFields) fields.push_back(item_field.field);
    fields.push_back(kVersionField);
    return fields;
  };
  return {prefix, kind, schema_name, write_fields, list_fields};
}

}  // namespace clustermap::map
