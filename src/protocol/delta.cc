#include "protocol/delta.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "protocol/epoch_codec.h"
#include "protocol/subscriber.pb.h"

namespace clustermap {
namespace {

using protozero::pbf_reader;

constexpr uint32_t make_bytes_tag(int field_number) {
  return protozero::tag_and_type(field_number, protozero::pbf_wire_type::length_delimited);
}

pbf_reader make_reader(std::string_view bytes) { return {bytes.data(), bytes.size()}; }

std::string_view read_bytes(pbf_reader& reader) {
  const protozero::data_view bytes = reader.get_view();
  return {bytes.data(), bytes.size()};
}

// Moves to the next field with `field_number`, and returns its bytes.
std::optional<std::string_view> find_bytes(pbf_reader& reader, int field_number) {
  if (!reader.next(field_number, protozero::pbf_wire_type::length_delimited)) return std::nullopt;
  return read_bytes(reader);
}

// Returns nullopt unless the RelayEvent in `payload` has a `delta` and no other field.
std::optional<std::string_view> find_delta_bytes(std::string_view payload) {
  pbf_reader reader = make_reader(payload);
  if (!reader.next() || reader.tag_and_type() != make_bytes_tag(pb::RelayEvent::kDeltaFieldNumber)) return std::nullopt;
  const std::string_view bytes = read_bytes(reader);
  return reader.length() == 0 ? std::optional(bytes) : std::nullopt;
}

Delta::Write read_write(std::string_view bytes) {
  Delta::Write write;
  for (pbf_reader reader = make_reader(bytes); reader.next();) {
    switch (reader.tag_and_type()) {
      case make_bytes_tag(pb::Write::kKeyFieldNumber):
        write.key = read_bytes(reader);
        break;
      case make_bytes_tag(pb::Write::kValueFieldNumber):
        write.value = read_bytes(reader);
        break;
      default:
        reader.skip();
    }
  }
  return write;
}

// A message keeps its unknown fields, among which protozero would refuse a group.
std::string encode_known_fields(const pb::EpochDelta& message) {
  std::string bytes;
  protozero::pbf_writer writer(bytes);
  if (message.epoch() != 0) writer.add_uint64(pb::EpochDelta::kEpochFieldNumber, message.epoch());
  if (!message.hash().empty()) writer.add_bytes(pb::EpochDelta::kHashFieldNumber, message.hash());
  if (!message.parent_hash().empty()) writer.add_bytes(pb::EpochDelta::kParentHashFieldNumber, message.parent_hash());
  for (const pb::Write& write : message.writes()) {
    protozero::pbf_writer write_writer(writer, pb::EpochDelta::kWritesFieldNumber);
    write_writer.add_bytes(pb::Write::kKeyFieldNumber, write.key());
    if (write.has_value()) write_writer.add_bytes(pb::Write::kValueFieldNumber, write.value());
  }
  for (const std::string& digest : message.omitted_digests()) {
    writer.add_bytes(pb::EpochDelta::kOmittedDigestsFieldNumber, digest);
  }
  if (message.has_base_epoch()) writer.add_uint64(pb::EpochDelta::kBaseEpochFieldNumber, message.base_epoch());
  if (!message.proof().empty()) writer.add_bytes(pb::EpochDelta::kProofFieldNumber, message.proof());
  return bytes;
}

}  // namespace

Delta::Writes& Delta::Writes::operator++() {
  pbf_reader reader = make_reader(bytes_);
  const std::optional<std::string_view> bytes = find_bytes(reader, field_number_);
  write_ = bytes ? std::optional(read_write(*bytes)) : std::nullopt;
  bytes_.remove_prefix(bytes_.size() - reader.length());
  return *this;
}

// Reads every field, so that no later call can fail.
Delta::Delta(std::string bytes) : bytes_(std::move(bytes)) {
  const auto locate_field = [this](std::string_view field) {
    return Field{static_cast<uint32_t>(field.data() - bytes_.data()), static_cast<uint32_t>(field.size())};
  };
  for (pbf_reader reader(bytes_); reader.next();) {
    switch (reader.tag_and_type()) {
      case protozero::tag_and_type(pb::EpochDelta::kEpochFieldNumber, protozero::pbf_wire_type::varint):
        epoch_ = reader.get_uint64();
        break;
      case protozero::tag_and_type(pb::EpochDelta::kBaseEpochFieldNumber, protozero::pbf_wire_type::varint):
        base_epoch_ = reader.get_uint64();
        break;
      case make_bytes_tag(pb::EpochDelta::kInterestFieldNumber):
        interest_ = locate_field(read_bytes(reader));
        break;
      case make_bytes_tag(pb::EpochDelta::kHashFieldNumber):
        hash_ = locate_field(read_bytes(reader));
        break;
      case make_bytes_tag(pb::EpochDelta::kParentHashFieldNumber):
        parent_hash_ = locate_field(read_bytes(reader));
        break;
      case make_bytes_tag(pb::EpochDelta::kProofFieldNumber):
        proof_ = locate_field(read_bytes(reader));
        break;
      case make_bytes_tag(pb::EpochDelta::kWritesFieldNumber):
        read_write(read_bytes(reader));
        break;
      default:
        reader.skip();
    }
  }
}

Delta::Delta(const pb::EpochDelta& message) : Delta(encode_known_fields(message)) {}

std::optional<Delta> Delta::parse_bytes(std::string_view bytes) try {
  return Delta(std::string(bytes));
} catch (const protozero::exception&) {
  return std::nullopt;
}

pb::EpochDelta Delta::to_message() const {
  pb::EpochDelta message;
  message.set_epoch(epoch_);
  if (base_epoch_) message.set_base_epoch(*base_epoch_);
  message.set_hash(std::string(get_hash()));
  message.set_parent_hash(std::string(get_parent_hash()));
  message.set_proof(std::string(get_proof()));
  for (const auto& [key, value] : get_writes()) add_write(*message.mutable_writes(), key, value);
  for (size_t index = 0; index < kPublishedSectionCount && !get_omitted_digest(index).empty(); ++index) {
    message.add_omitted_digests(std::string(get_omitted_digest(index)));
  }
  return message;
}

std::string_view Delta::get_omitted_digest(size_t index) const {
  pbf_reader reader(bytes_);
  while (const auto digest = find_bytes(reader, pb::EpochDelta::kOmittedDigestsFieldNumber)) {
    if (index-- == 0) return *digest;
  }
  return {};
}

std::optional<Delta> parse_delta_event(std::string_view payload) try {
  const std::optional<std::string_view> bytes = find_delta_bytes(payload);
  return bytes ? Delta::parse_bytes(*bytes) : std::nullopt;
} catch (const protozero::exception&) {
  return std::nullopt;
}

std::optional<EpochNumber> find_delta_epoch(std::string_view payload) try {
  pbf_reader reader = make_reader(find_delta_bytes(payload).value_or(""));
  std::optional<EpochNumber> epoch;
  while (reader.next(pb::EpochDelta::kEpochFieldNumber, protozero::pbf_wire_type::varint)) epoch = reader.get_uint64();
  return epoch;
} catch (const protozero::exception&) {
  return std::nullopt;
}

void append_frame(std::string& output, const Delta& delta) {
  const auto size = static_cast<uint32_t>(delta.get_bytes().size());
  output.append(reinterpret_cast<const char*>(&size), sizeof size).append(delta.get_bytes());
}

}  // namespace clustermap
