<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
  <FICdtTrf>
    <GrpHdr>
      <MsgId>NRTH-20270111-0001</MsgId>
      <CreDtTm>2027-01-11T09:30:00+01:00</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <InstrId>NRTH-4711</InstrId>
        <EndToEndId>LOAN-2027-0042</EndToEndId>
        <UETR>7c1f4e0a-93b2-4d6e-8a15-2f60c9d4b7e3</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">250000.00</IntrBkSttlmAmt>
      <IntrBkSttlmDt>2027-01-11</IntrBkSttlmDt>
      <Dbtr><FinInstnId><BICFI>NRTHDEF0XXX</BICFI></FinInstnId></Dbtr>
      <Cdtr><FinInstnId><BICFI>SUTHFRP0XXX</BICFI></FinInstnId></Cdtr>
    </CdtTrfTxInf>
  </FICdtTrf>
</Document>
