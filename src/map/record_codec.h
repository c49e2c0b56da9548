#pragma once

#include <string>
#include <string_view>
#include <typeinfo>

#include "base/decode_hook.h"
#include "base/ids.h"
#include "base/record_reader.h"
#include "map/records_generated.h"

namespace clustermap::map {

// Returns a view into `value`, or nullptr unless `value` is a well-formed FlatBuffer of type Table. Native code reads
// the fields of a record in no other way, so that a record on which it fails can be quarantined. That gives nullptr
// too.
template <typename Table>
const Table* decode_record(std::string_view value) {
#ifndef __wasm__
  if (decode_hook != nullptr && !decode_hook(typeid(Table).name(), value)) return nullptr;
#endif
  flatbuffers::Verifier verifier(reinterpret_cast<const uint8_t*>(value.data()), value.size());
  return verifier.VerifyBuffer<Table>(nullptr) ? flatbuffers::GetRoot<Table>(value.data()) : nullptr;
}

// Returns nullptr if the record is absent or malformed.
template <typename Table>
const Table* find_decoded(const RecordReader& records, std::string_view key) {
  const auto value = records.find_record(key);
  return value ? decode_record<Table>(*value) : nullptr;
}

// An absent field is an empty view.
inline std::string_view to_view(const flatbuffers::String* text) {
  return text == nullptr ? std::string_view() : std::string_view(text->c_str(), text->size());
}

inline std::string_view to_view(const flatbuffers::Vector<uint8_t>* bytes) {
  if (bytes == nullptr) return {};
  return {reinterpret_cast<const char*>(bytes->data()), bytes->size()};
}

template <typename Table>
std::string finish_record(flatbuffers::FlatBufferBuilder& builder, flatbuffers::Offset<Table> root) {
  builder.Finish(root);
  return {reinterpret_cast<const char*>(builder.GetBufferPointer()), builder.GetSize()};
}

// Returns a mutable copy, such as an fb::DaemonT.
template <typename Table>
typename Table::NativeTableType unpack_record(const Table& record) {
  typename Table::NativeTableType object;
  record.UnPackTo(&object);
  return object;
}

// Encodes a FlatBuffers object such as fb::MemberT.
template <typename Object>
std::string encode_record(const Object& object) {
  flatbuffers::FlatBufferBuilder builder(256);
  return finish_record(builder, Object::TableType::Pack(builder, &object));
}

}  // namespace clustermap::map
