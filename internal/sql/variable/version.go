package variable

// Version is the MySQL version that Varve claims to be. See also parse.LowerVersions.
const Version = "8.4.0-Varve"

// terminologyVariable is set by the tools of MySQL 8.4. It has only one value, and is not sent to other nodes, which may not know it.
const terminologyVariable = "terminology_use_previous"
