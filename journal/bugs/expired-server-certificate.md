# A gateway lost its reads when the nodes' old certificates expired

**Found by** a tester, a model. After a timely `identity renew`, every read and health check failed from the second in which the replaced certificates expired.

**Cause.** `Client.Service` judged each response by the certificate of its connection's handshake, and nothing closed that connection. Each failed call reset its idle timeout.

**Fix.** The connection closes shortly before the certificate expires, as framed ones do. A connection whose certificate is rejected, as expired or revoked, closes too.

**Cost.** A call or watch that is open at that moment fails once. The gateway then asks another verifier.

**Tests.** `TestServiceReplacesAConnectionWhoseServerCertificateExpires`, `clients/gateway_keeps_expired_server_certificate.py`.
