apiVersion: v2
name: clickledger
description: The nodes of a clickledger cluster, from the folders that clickledger init writes
type: application
version: 0.4.1
appVersion: "0.4.1"
