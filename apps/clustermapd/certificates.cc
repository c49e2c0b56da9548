#include "certificates.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>
#include <stdexcept>

#include "base/encoding.h"
#include "net/endorsement.h"
#include "net/endpoint.h"

namespace clustermap::server {
namespace {

constexpr int kAuthorityValidityDays = 30 * 365;
// A new certificate must be valid on a machine whose clock is behind.
constexpr int kBackdatingDays = 2;

void check_call(bool succeeded, std::string_view action) {
  if (!succeeded)
    throw std::runtime_error(fmt::format("cannot {}: {}", action, ERR_error_string(ERR_get_error(), nullptr)));
}

template <typename T, typename Deleter>
std::unique_ptr<T, Deleter> take_ownership(T* object, Deleter deleter, std::string_view action) {
  check_call(object != nullptr, action);
  return {object, deleter};
}

auto open_text(const std::string& text) {
  return take_ownership(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free, "allocate a buffer");
}

std::string write_text(const auto& write_pem) {
  const auto output = take_ownership(BIO_new(BIO_s_mem()), BIO_free, "allocate a buffer");
  check_call(write_pem(output.get()) == 1, "encode PEM");
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

auto parse_certificate(const std::string& pem) {
  return take_ownership(PEM_read_bio_X509(open_text(pem).get(), nullptr, nullptr, nullptr), X509_free,
                        "parse a certificate");
}

using Certificate = std::shared_ptr<X509>;

// Returns at least one.
std::vector<Certificate> parse_certificates(const std::string& bundle) {
  std::vector<Certificate> certificates;
  const auto input = open_text(bundle);
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate, X509_free);
  }
  ERR_clear_error();
  if (certificates.empty()) {
    certificates.emplace_back(take_ownership(d2i_X509_bio(open_text(bundle).get(), nullptr), X509_free,
                                             "find a certificate in PEM or DER format"));
  }
  return certificates;
}

// Returns null if no certificate belongs to `key`.
Certificate find_certificate(const std::vector<Certificate>& certificates, const EVP_PKEY* key) {
  const auto position = std::ranges::find_if(certificates, [&](const Certificate& certificate) {
    return X509_check_private_key(certificate.get(), key) == 1;
  });
  ERR_clear_error();
  return position == certificates.end() ? nullptr : *position;
}

// The stack does not own the certificates.
auto make_stack(const std::vector<Certificate>& certificates) {
  auto stack = take_ownership(sk_X509_new_null(), [](STACK_OF(X509) * list) { sk_X509_free(list); }, "allocate a list");
  for (const Certificate& certificate : certificates) sk_X509_push(stack.get(), certificate.get());
  return stack;
}

std::shared_ptr<EVP_PKEY> parse_private_key(const std::string& pem) {
  return take_ownership(PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, nullptr, nullptr), EVP_PKEY_free,
                        "parse a private key");
}

std::shared_ptr<EVP_PKEY> generate_key() {
  return take_ownership(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free, "generate a key");
}

std::string write_certificate(const X509* certificate) {
  return write_text([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

std::string write_private_key(const EVP_PKEY* key) {
  return write_text(
      [&](BIO* output) { return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr); });
}

void add_common_name(X509_NAME* name, const std::string& common_name) {
  check_call(X509_NAME_add_entry_by_NID(name, NID_commonName, MBSTRING_UTF8,
                                        reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1,
             "use the common name " + common_name);
}

// `host` is the first alternative name, by which TlsContext recognizes a renewal.
std::vector<std::pair<int, std::string>> list_node_extensions(const std::string& host,
                                                              const std::vector<std::string>& alternative_names) {
  const auto format_name = [](const std::string& name) { return (net::is_ip_address(name) ? "IP:" : "DNS:") + name; };
  std::string names = format_name(host) + (net::is_loopback_host(host) ? ",DNS:localhost,IP:127.0.0.1,IP:::1" : "");
  for (const std::string& name : alternative_names) names += "," + format_name(name);
  return {{NID_basic_constraints, "critical,CA:FALSE"},
          {NID_key_usage, "critical,digitalSignature"},
          {NID_ext_key_usage, "serverAuth,clientAuth"},
          {NID_subject_alt_name, names}};
}

void check_host(X509* certificate, const std::string& host) {
  const int result = net::is_ip_address(host) ? X509_check_ip_asc(certificate, host.c_str(), 0)
                                              : X509_check_host(certificate, host.data(), host.size(), 0, nullptr);
  if (result != 1) throw std::runtime_error("the certificate lacks the alternative name " + host);
}

class CertificateBuilder {
 public:
  // `issuer` is nullptr for a self-signed certificate.
  CertificateBuilder(X509* issuer, const std::string& common_name, int validity_days,
                     std::shared_ptr<EVP_PKEY> key = generate_key())
      : key_(std::move(key)), issuer_(issuer != nullptr ? issuer : certificate_.get()) {
    X509* certificate = certificate_.get();
    X509_set_version(certificate, X509_VERSION_3);
    ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), std::stoull(generate_random_hex(8), nullptr, 16));
    X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr);
    X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr);
    X509_set_pubkey(certificate, key_.get());
    add_common_name(X509_get_subject_name(certificate), common_name);
    X509_set_issuer_name(certificate, X509_get_subject_name(issuer_));
  }

  void add_extension(int extension_id, const std::string& value) {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer_, certificate_.get(), nullptr, nullptr, 0);
    const auto extension = take_ownership(X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()),
                                          X509_EXTENSION_free, "create the extension " + value);
    X509_add_ext(certificate_.get(), extension.get(), -1);
  }

  // `issuer_key` is nullptr for a self-signed certificate.
  CertifiedKey sign_certificate(EVP_PKEY* issuer_key) {
    add_extension(NID_subject_key_identifier, "hash");
    add_extension(NID_authority_key_identifier, "keyid:always");
    check_call(X509_sign(certificate_.get(), issuer_key != nullptr ? issuer_key : key_.get(), EVP_sha256()) > 0,
               "sign the certificate");
    return {write_certificate(certificate_.get()), write_private_key(key_.get())};
  }

 private:
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_ = take_ownership(X509_new(), X509_free, "allocate a certificate");
  X509* issuer_;
};

CertifiedKey sign_authority(CertificateBuilder builder, EVP_PKEY* issuer_key) {
  builder.add_extension(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  builder.add_extension(NID_key_usage, "critical,keyCertSign");
  return builder.sign_certificate(issuer_key);
}

}  // namespace

CertifiedKey create_authority(const std::string& cluster_id) {
  return sign_authority({nullptr, std::string(net::kAuthorityNamePrefix) + cluster_id, kAuthorityValidityDays},
                        nullptr);
}

CertifiedKey find_authority(const std::string& bundle, const std::string& private_key) {
  const Certificate certificate = find_certificate(parse_certificates(bundle), parse_private_key(private_key).get());
  if (!certificate) throw std::runtime_error("cannot match the CA key to a CA certificate");
  return {write_certificate(certificate.get()), private_key};
}

std::string issue_link_certificate(const CertifiedKey& old_authority, const CertifiedKey& new_authority) {
  const auto issuer = parse_certificate(old_authority.certificate);
  return sign_authority({issuer.get(), read_identity(new_authority.certificate).name, kAuthorityValidityDays,
                         parse_private_key(new_authority.private_key)},
                        parse_private_key(old_authority.private_key).get())
      .certificate;
}

net::PeerIdentity read_identity(const std::string& pem) { return net::get_identity(parse_certificate(pem).get()); }

CertifiedKey issue_certificate(const CertifiedKey& authority, const std::string& common_name, const std::string& host,
                               int validity_days, const std::vector<std::string>& alternative_names) {
  const auto issuer = parse_certificate(authority.certificate);
  const auto issuer_key = parse_private_key(authority.private_key);
  CertificateBuilder builder(issuer.get(), common_name, validity_days);
  for (const auto& [id, value] : list_node_extensions(host, alternative_names)) builder.add_extension(id, value);
  return builder.sign_certificate(issuer_key.get());
}

CertifiedKey create_endorser(const std::string& cluster_id) {
  CertificateBuilder builder(nullptr, std::string(net::kEndorserNamePrefix) + cluster_id, kAuthorityValidityDays);
  builder.add_extension(NID_basic_constraints, "critical,CA:FALSE");
  builder.add_extension(NID_key_usage, "critical,digitalSignature");
  return builder.sign_certificate(nullptr);
}

std::string issue_endorsement(const CertifiedKey& endorser, const std::string& common_name,
                              const std::string& private_key) {
  const auto issuer = parse_certificate(endorser.certificate);
  CertificateBuilder builder(issuer.get(), common_name, kAuthorityValidityDays, parse_private_key(private_key));
  builder.add_extension(NID_basic_constraints, "critical,CA:FALSE");
  return builder.sign_certificate(parse_private_key(endorser.private_key).get()).certificate;
}

std::string generate_private_key() { return write_private_key(generate_key().get()); }

std::string create_request(const std::string& private_key, const std::string& common_name, const std::string& host,
                           const std::vector<std::string>& alternative_names) {
  const auto key = parse_private_key(private_key);
  const auto request = take_ownership(X509_REQ_new(), X509_REQ_free, "allocate a request");
  X509_REQ_set_pubkey(request.get(), key.get());
  add_common_name(X509_REQ_get_subject_name(request.get()), common_name);
  const auto extensions = take_ownership(
      sk_X509_EXTENSION_new_null(),
      [](STACK_OF(X509_EXTENSION) * list) { sk_X509_EXTENSION_pop_free(list, X509_EXTENSION_free); },
      "allocate a list");
  for (const auto& [id, value] : list_node_extensions(host, alternative_names)) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, id, value.c_str());
    check_call(extension != nullptr && sk_X509_EXTENSION_push(extensions.get(), extension) > 0,
               "create the extension " + value);
  }
  check_call(X509_REQ_add_extensions(request.get(), extensions.get()) == 1 &&
                 X509_REQ_sign(request.get(), key.get(), EVP_sha256()) > 0,
             "sign the request");
  return write_text([&](BIO* output) { return PEM_write_bio_X509_REQ(output, request.get()); });
}

std::string read_root_certificate(const std::string& bundle) {
  const Certificate certificate = parse_certificates(bundle).front();
  if (X509_check_ca(certificate.get()) == 0 || X509_self_signed(certificate.get(), 1) != 1) {
    throw std::runtime_error(fmt::format(
        "the certificate of '{}' is not a self-signed CA certificate; pass the root's, and install intermediate CAs "
        "with each node's certificate",
        net::get_identity(certificate.get()).name));
  }
  return write_certificate(certificate.get());
}

std::string build_chain(const std::string& bundle, const std::string& trusted_authorities,
                        const std::string& private_key, const std::string& common_name, const std::string& host,
                        const std::vector<std::string>& alternative_names) {
  const std::vector<Certificate> certificates = parse_certificates(bundle);
  const Certificate certificate = find_certificate(certificates, parse_private_key(private_key).get());
  if (!certificate) throw std::runtime_error("no certificate has the key of the request of " + common_name);
  if (const std::string name = net::get_identity(certificate.get()).name; name != common_name) {
    throw std::runtime_error(fmt::format("the certificate has the common name '{}'; expected '{}'", name, common_name));
  }
  check_host(certificate.get(), host);
  for (const std::string& name : alternative_names) check_host(certificate.get(), name);

  const std::vector<Certificate> authorities = parse_certificates(trusted_authorities);
  const auto trusted_stack = make_stack(authorities);
  const auto untrusted_stack = make_stack(certificates);
  const auto verify_purpose = [&](int purpose, std::string_view usage) {
    auto context = take_ownership(X509_STORE_CTX_new(), X509_STORE_CTX_free, "allocate a verifier");
    check_call(X509_STORE_CTX_init(context.get(), nullptr, certificate.get(), untrusted_stack.get()) == 1,
               "initialize a verifier");
    X509_STORE_CTX_set0_trusted_stack(context.get(), trusted_stack.get());
    X509_STORE_CTX_set_purpose(context.get(), purpose);
    if (X509_verify_cert(context.get()) != 1) {
      throw std::runtime_error(fmt::format("the certificate does not verify against ca.pem for {}: {}", usage,
                                           X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get()))));
    }
    return context;
  };
  verify_purpose(X509_PURPOSE_SSL_SERVER, "serverAuth");
  const auto context = verify_purpose(X509_PURPOSE_SSL_CLIENT, "clientAuth");
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context.get());
  std::string text;
  for (int index = 0; index + 1 < sk_X509_num(chain); ++index) text += write_certificate(sk_X509_value(chain, index));
  return text;
}

std::string generate_random_hex(int byte_count) {
  std::string bytes(byte_count, '\0');
  check_call(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), byte_count) == 1, "generate random bytes");
  return encode_hex(bytes);
}

}  // namespace clustermap::server
