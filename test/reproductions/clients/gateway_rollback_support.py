"""Checks of a running gateway after a rollback of all machines."""
from clients.client_support import Gateway
from open.scenario_support import *


def require_acceptance(gateway, certificate):
    require_condition(lambda: gateway.verify_certificate(certificate).get("verdict") == ACCEPT, f"an acceptance of round {certificate['round']}")


def check_gateway_hold(mesh, nodes, gateway, certificates):
    require_hold(mesh, nodes)
    for certificate in certificates:
        if (response := gateway.verify_certificate(certificate)).get("verdict") != HOLD:
            return f"round {certificate['round']} gets {describe_response(response)} after the rollback, expected a hold"
    key = {field: certificates[0][field] for field in ("committee", "epoch", "round")}
    for method, request in (("GetRecord", key), ("ListEvidence", {})):
        if (response := gateway.call_method(method, request)).get("code") != "unavailable":
            return f"{method} returns {response} after the rollback, expected the code unavailable"
    if not wait_until(lambda: gateway.get_health() == "SERVING_STATUS_NOT_SERVING", 20):
        return f"the gateway is {gateway.get_health()} after the rollback"


def check_gateway_restore(mesh, gateway, certificates, signers, *flags):
    """Runs `restore --all`, after which the gateway must accept none of certificates, and a release of an unused epoch."""
    epoch = restore_mesh(mesh, signers, *flags)
    require_acceptance(gateway, sign_certificate("eur", epoch, 1, "next", signers))
    for certificate in certificates:
        if gateway.verify_certificate(certificate).get("verdict") == ACCEPT:
            return f"the gateway accepts {certificate['committee']}/{certificate['epoch']}/{certificate['round']} after the restore"
