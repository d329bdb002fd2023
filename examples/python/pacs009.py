"""Reads the payment from an ISO 20022 pacs.009 message with one transaction in euros."""

import re
from decimal import Decimal
from typing import NamedTuple
from xml.etree import ElementTree

NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08"
# The schema allows only lower case, so each UETR has one spelling.
UETR_PATTERN = r"[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"
BIC_PATTERN = r"[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?"
AMOUNT_PATTERN = r"[0-9]{1,12}(\.[0-9]{1,2})?"


class Payment(NamedTuple):
    uetr: str
    debtor: str
    creditor: str
    amount_cents: int


class StrictTreeBuilder(ElementTree.TreeBuilder):
    def doctype(self, name, public_id, system_id):
        raise ValueError("the message has a DOCTYPE, whose entities could change what the approvers read")


def find_element(parent, path):
    elements = parent.findall(path, {"": NAMESPACE})
    if len(elements) != 1:
        raise ValueError(f"the message has {len(elements)} elements {path} in namespace {NAMESPACE}, expected 1")
    return elements[0]


def read_text(parent, path, pattern):
    text = "".join(find_element(parent, path).itertext())
    if not re.fullmatch(pattern, text):
        raise ValueError(f"{path} is {text!r}, expected the pattern {pattern}")
    return text


def parse_payment(message):
    """Returns the Payment in the bytes of message, or raises ValueError."""
    try:
        document = ElementTree.fromstring(message, ElementTree.XMLParser(target=StrictTreeBuilder()))
    except (ElementTree.ParseError, LookupError) as error:
        raise ValueError(f"the message is not well-formed XML: {error}") from error
    transaction = find_element(document, "FICdtTrf/CdtTrfTxInf")
    currency = find_element(transaction, "IntrBkSttlmAmt").get("Ccy")
    if currency != "EUR":
        raise ValueError(f"Ccy is {currency!r}, expected 'EUR'")
    return Payment(
        uetr=read_text(transaction, "PmtId/UETR", UETR_PATTERN),
        # A BIC of 8 characters names the branch XXX.
        debtor=read_text(transaction, "Dbtr/FinInstnId/BICFI", BIC_PATTERN).ljust(11, "X"),
        creditor=read_text(transaction, "Cdtr/FinInstnId/BICFI", BIC_PATTERN).ljust(11, "X"),
        amount_cents=int(Decimal(read_text(transaction, "IntrBkSttlmAmt", AMOUNT_PATTERN)) * 100),
    )
