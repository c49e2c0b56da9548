#include "client/identity/proofs.h"

#include <fmt/format.h>

#include <charconv>

#include "base/encoding.h"
#include "client/index/peer_address.h"
#include "map/access.h"
#include "map/keys.h"
#include "module/map_limits.h"
#include "net/ed25519.h"

namespace clustermap::client {
namespace {

// No other message that these keys sign starts with it, and it starts with none of theirs.
constexpr std::string_view kDomain = "clustermap identity proof v1";
constexpr char kProofVersion = 1;
constexpr size_t kSignatureBytes = 64;
constexpr std::string_view kDaemonPrefix = "daemon/";
constexpr std::string_view kClientPrefix = "client/";

static_assert(1 + 2 * (1 + kClientPrefix.size() + map::kMaxNameBytes) + 1 + map::kMaxNameBytes + map::kPublicKeySize +
                  kSignatureBytes <=
              kMaxProofBytes);

[[noreturn]] void throw_error(ErrorCode code, const std::string& message) {
  throw ClientError(get_name(code), message);
}

std::string format_principal(std::optional<DaemonId> daemon_id, std::string_view client_name) {
  return daemon_id ? fmt::format("{}{}", kDaemonPrefix, *daemon_id) : fmt::format("{}{}", kClientPrefix, client_name);
}

// Returns nullopt unless `text` is a result of format_principal().
std::optional<Principal> parse_principal(std::string_view text) {
  if (text.starts_with(kClientPrefix) && map::is_valid_name(text.substr(kClientPrefix.size())))
    return Principal{.client_name = std::string(text.substr(kClientPrefix.size()))};
  if (!text.starts_with(kDaemonPrefix)) return std::nullopt;
  DaemonId daemon_id = 0;
  std::from_chars(text.data() + kDaemonPrefix.size(), text.data() + text.size(), daemon_id);
  if (daemon_id > module::kMaxDaemonId || text != format_principal(daemon_id, {})) return std::nullopt;
  return Principal{.daemon_id = daemon_id};
}

// `field` has at most 255 bytes.
void append_field(std::string& output, std::string_view field) {
  output.append(1, static_cast<char>(field.size())).append(field);
}

std::string_view take_bytes(std::string_view& input, size_t byte_count) {
  if (input.size() < byte_count) throw_error(ErrorCode::kMalformed, "the proof is truncated");
  return std::exchange(input, input.substr(byte_count)).substr(0, byte_count);
}

std::string_view take_field(std::string_view& input) {
  const auto byte_count = static_cast<unsigned char>(take_bytes(input, 1).front());
  return take_bytes(input, byte_count);
}

// `statement` is the proof without its signature.
std::string make_signed_message(std::string_view cluster_id, std::string_view channel_binding,
                                std::string_view statement) {
  if (channel_binding.size() < kMinChannelBindingBytes || channel_binding.size() > kMaxChannelBindingBytes) {
    throw_error(ErrorCode::kInvalidArgument,
                fmt::format("channel_binding has {} bytes, expected {} to {}", channel_binding.size(),
                            kMinChannelBindingBytes, kMaxChannelBindingBytes));
  }
  std::string message(kDomain);
  append_field(message, channel_binding);
  return message.append(statement).append(cluster_id);
}

}  // namespace

std::string prove_identity(const LocalParty& prover, const Principal& verifier, std::string_view channel_binding) {
  if (verifier.daemon_id ? !verifier.client_name.empty() : !map::is_valid_name(verifier.client_name)) {
    throw_error(ErrorCode::kInvalidArgument, "verifier must have either a daemon_id or a valid client_name");
  }
  const net::SigningKey key(prover.options.private_key);
  std::string proof(1, kProofVersion);
  append_field(proof, format_principal(verifier.daemon_id, verifier.client_name));
  append_field(proof, format_principal(prover.options.daemon_id, prover.options.client_name));
  append_field(proof, prover.options.instance_id);
  proof += key.get_public_key();
  return proof + key.sign_message(make_signed_message(prover.cluster_id, channel_binding, proof));
}

PeerIdentity verify_proof_signature(const LocalParty& verifier, std::string_view proof,
                                    std::string_view channel_binding, std::string_view peer_address) {
  parse_peer_address(peer_address);
  std::string_view input = proof;
  if (const char version = take_bytes(input, 1).front(); version != kProofVersion) {
    throw_error(ErrorCode::kMalformed, fmt::format("the proof has the version {}, expected {}",
                                                   static_cast<unsigned char>(version), int{kProofVersion}));
  }
  const std::string_view verifier_text = take_field(input);
  const std::string_view prover_text = take_field(input);
  const std::string_view instance_id = take_field(input);
  const std::string_view public_key = take_bytes(input, map::kPublicKeySize);
  const std::string_view signature = take_bytes(input, kSignatureBytes);
  const std::optional<Principal> prover = parse_principal(prover_text);
  if (!input.empty()) throw_error(ErrorCode::kMalformed, fmt::format("the proof has {} trailing bytes", input.size()));
  if (!prover || !parse_principal(verifier_text) || !map::is_valid_name(instance_id))
    throw_error(ErrorCode::kMalformed, "the proof has an invalid principal or instance_id");

  const std::string message =
      make_signed_message(verifier.cluster_id, channel_binding, proof.substr(0, proof.size() - kSignatureBytes));
  const std::string own_text = format_principal(verifier.options.daemon_id, verifier.options.client_name);
  if (verifier_text != own_text) {
    throw_error(ErrorCode::kUnauthenticated,
                fmt::format("the proof is for {}, but this process is {}", verifier_text, own_text));
  }
  // Both directions of a channel have one binding, so a peer could return the proof that it has received.
  if (prover_text == own_text && instance_id == verifier.options.instance_id)
    throw_error(ErrorCode::kUnauthenticated, "the proof names this process as its prover");
  if (map::has_small_order(public_key) || !net::verify_signature(public_key, message, signature)) {
    throw_error(ErrorCode::kUnauthenticated,
                fmt::format("the signature of {} is not valid for this channel and cluster", prover_text));
  }
  return {{prover->client_name, std::string(instance_id), encode_base64(public_key), std::string(peer_address)},
          prover->daemon_id};
}

void require_identity(const ClusterMap& map, const PeerIdentity& peer) {
  const AccessDecision decision = check_identity(map, peer);
  if (decision == AccessDecision::kAllowed) return;
  const std::string process =
      fmt::format("instance {} of {}", peer.instance_id, format_principal(peer.daemon_id, peer.name));
  if (decision == AccessDecision::kUnauthenticated) {
    throw_error(ErrorCode::kUnauthenticated,
                fmt::format("epoch {} does not list the key {} for {}", map.get_epoch(), peer.public_key, process));
  }
  throw_error(ErrorCode::kBlocklisted, fmt::format("epoch {} fences {} at {}", map.get_epoch(), process, peer.address));
}

}  // namespace clustermap::client
