#include "certificates.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <memory>
#include <stdexcept>

#include "base/encoding.h"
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
  return take_ownership(BIO_new_mem_buf(text.c_str(), -1), BIO_free, "allocate a buffer");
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

std::shared_ptr<EVP_PKEY> parse_private_key(const std::string& pem) {
  return take_ownership(PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, nullptr, nullptr), EVP_PKEY_free,
                        "parse the CA key");
}

std::shared_ptr<EVP_PKEY> generate_key() {
  return take_ownership(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free, "generate a key");
}

std::string write_certificate(const X509* certificate) {
  return write_text([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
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
    check_call(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                          reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1,
               "use the common name " + common_name);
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
    return {write_certificate(certificate_.get()), write_text([&](BIO* output) {
              return PEM_write_bio_PrivateKey(output, key_.get(), nullptr, nullptr, 0, nullptr, nullptr);
            })};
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
  return sign_authority({nullptr, "clustermap " + cluster_id, kAuthorityValidityDays}, nullptr);
}

CertifiedKey find_authority(const std::string& bundle, const std::string& private_key) {
  const auto key = parse_private_key(private_key);
  const auto input = open_text(bundle);
  while (true) {
    const auto certificate = take_ownership(PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free,
                                            "match the CA key to a CA certificate");
    if (X509_check_private_key(certificate.get(), key.get()) == 1) {
      return {write_certificate(certificate.get()), private_key};
    }
    ERR_clear_error();
  }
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
                               int validity_days) {
  const auto issuer = parse_certificate(authority.certificate);
  const auto issuer_key = parse_private_key(authority.private_key);
  CertificateBuilder builder(issuer.get(), common_name, validity_days);
  builder.add_extension(NID_basic_constraints, "critical,CA:FALSE");
  builder.add_extension(NID_key_usage, "critical,digitalSignature");
  builder.add_extension(NID_ext_key_usage, "serverAuth,clientAuth");
  builder.add_extension(NID_subject_alt_name,
                        (net::is_ip_address(host) ? "IP:" : "DNS:") + host +
                            (net::is_loopback_host(host) ? ",DNS:localhost,IP:127.0.0.1,IP:::1" : ""));
  return builder.sign_certificate(issuer_key.get());
}

std::string generate_random_hex(int byte_count) {
  std::string bytes(byte_count, '\0');
  check_call(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), byte_count) == 1, "generate random bytes");
  return encode_hex(bytes);
}

}  // namespace clustermap::server
