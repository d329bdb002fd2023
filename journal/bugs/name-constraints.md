# Mesh names under a CA's name constraints

Certificates name their mesh and group size by `urn:qcmesh:...`. Go rejects a URI without a host as soon as the issuer has any name
constraint, even one only for DNS names, so no certificate from such a CA could be installed.

| Option | Result |
|---|---|
| Remove the constraints from the trusted pool, and check them here | Not built. A stock Go client with `ca.pem` would still fail. |
| A URI with a host in every certificate | Not built. Released clients read only the URN, and would reject a renewed node of an external CA. |
| `qcmesh://HOST/urn:qcmesh:mesh:HASH` | Go accepts it. OpenSSL 3.0.19 reports a subtree violation under a URI constraint; it takes the path's first colon for a port's. |
| **`qcmesh://HOST/mesh/HASH`, only where the URN is invalid** | Go and OpenSSL accept it. |

The URN is invalid if the direct issuer has any constraint, or a higher CA has one for URIs. A root that constrains only hosts
keeps the URN, because released clients work there. The cost is that a stock Go client must then trust `ca.pem`, not the root alone.

Go cannot evaluate critical constraints on directory names, so `ca add` refuses an issuing CA that has one.

A model that used the product found the fault, with `name_constrained_ca`. `TestMeshRunsUnderANameConstrainedCA` and `TestRequestsSatisfyNameConstraints` show the fix.
