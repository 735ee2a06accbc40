//! The coordinator's options for single sign-on.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use crossdock_frontend::Directories;
use crossdock_identity::{Ldap, LdapConfig, OidcConfig, Registration, TokenChecker};

use crate::settings;

const LDAP_PASSWORD_VARIABLE: &str = "CROSSDOCK_LDAP_PASSWORD";

#[derive(Args)]
#[command(next_help_heading = "Single sign-on")]
pub struct DirectoryOptions {
    /// Take the tokens of this OpenID Connect provider, such as https://id.example.com/realms/staff
    #[arg(long, env = "CROSSDOCK_OIDC_ISSUER", value_name = "URL")]
    oidc_issuer: Option<String>,
    /// The public client that the provider has for this cluster
    #[arg(long, env = "CROSSDOCK_OIDC_CLIENT_ID", value_name = "ID", default_value = "crossdock")]
    oidc_client_id: String,
    /// Whom tokens may be addressed to, besides that client
    #[arg(long, env = "CROSSDOCK_OIDC_AUDIENCE", value_name = "NAME,...", value_delimiter = ',')]
    oidc_audience: Vec<String>,
    /// What the console and `crossdock sql` ask the provider for
    #[arg(long, env = "CROSSDOCK_OIDC_SCOPE", value_name = "WORDS", default_value = "openid profile email")]
    oidc_scope: String,
    /// The claim with a person's name. People must not be able to choose it
    #[arg(
        long,
        env = "CROSSDOCK_OIDC_NAME_CLAIM",
        value_name = "CLAIM",
        default_value = "preferred_username"
    )]
    oidc_name_claim: String,
    /// The claim with their groups, or a path such as realm_access.roles
    #[arg(long, env = "CROSSDOCK_OIDC_GROUPS_CLAIM", value_name = "CLAIM", default_value = "groups")]
    oidc_groups_claim: String,
    // A token's holder then loses a role within a minute and not an hour, and their jobs need no fresh tokens. Off
    // because the provider's people may not be in LDAP. Turn it on if they all are. See journal/single-sign-on.md.
    /// Take only the name from a token, and that person's groups from LDAP
    #[arg(long, env = "CROSSDOCK_OIDC_GROUPS_FROM_LDAP")]
    oidc_groups_from_ldap: bool,
    /// Take the passwords of this directory, or of its replicas. Beyond loopback, ldap:// needs StartTLS
    #[arg(
        long,
        env = "CROSSDOCK_LDAP_URL",
        value_name = "URL,...",
        value_delimiter = ',',
        requires = "ldap_base"
    )]
    ldap_url: Vec<String>,
    /// Where people are looked for, such as ou=people,dc=example,dc=com
    #[arg(long, env = "CROSSDOCK_LDAP_BASE", value_name = "DN", requires = "ldap_url")]
    ldap_base: Option<String>,
    /// Who searches, with the password in CROSSDOCK_LDAP_PASSWORD [default: nobody, anonymously]
    #[arg(long, env = "CROSSDOCK_LDAP_BIND_DN", value_name = "DN")]
    ldap_bind_dn: Option<String>,
    /// The attribute with a person's name. In Active Directory, sAMAccountName
    #[arg(long, env = "CROSSDOCK_LDAP_NAME_ATTRIBUTE", value_name = "NAME", default_value = "uid")]
    ldap_name_attribute: String,
    /// What a person must match, such as not being disabled
    #[arg(
        long,
        env = "CROSSDOCK_LDAP_USER_FILTER",
        value_name = "FILTER",
        default_value = "(objectClass=*)"
    )]
    ldap_user_filter: String,
    /// Where groups are looked for [default: --ldap-base]
    #[arg(long, env = "CROSSDOCK_LDAP_GROUP_BASE", value_name = "DN")]
    ldap_group_base: Option<String>,
    /// Finds the groups of the person with this {dn} or {name}. A group goes by its cn
    #[arg(long, env = "CROSSDOCK_LDAP_GROUP_FILTER", value_name = "FILTER", default_value = "(member={dn})")]
    ldap_group_filter: String,
    /// How often LDAP is asked for people's groups, and the provider for its keys
    #[arg(long, env = "CROSSDOCK_DIRECTORY_CHECK_SECONDS", value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    directory_check_seconds: u32,
    /// How long a person keeps their roles after their latest token was issued, or LDAP last answered
    #[arg(long, env = "CROSSDOCK_DIRECTORY_TRUST_SECONDS", value_name = "SECONDS", default_value_t = 3600)]
    directory_trust_seconds: u32,
}

impl DirectoryOptions {
    /// Makes no request, so a coordinator starts while its directories are away.
    pub fn checked(self) -> Result<Directories> {
        let [check_interval, lifetime] = [self.directory_check_seconds, self.directory_trust_seconds]
            .map(|it| Duration::from_secs(it.into()));
        ensure!(
            lifetime >= 2 * check_interval,
            "--directory-trust-seconds must be at least twice --directory-check-seconds"
        );
        ensure!(
            !self.oidc_groups_from_ldap || self.ldap_base.is_some(),
            "--oidc-groups-from-ldap needs --ldap-url"
        );
        let password = || {
            settings::secret_in(LDAP_PASSWORD_VARIABLE)
                .with_context(|| format!("--ldap-bind-dn needs a password in {LDAP_PASSWORD_VARIABLE}"))
        };
        let reader = self.ldap_bind_dn.map(|dn| password().map(|password| (dn, password))).transpose()?;
        let ldap = self.ldap_base.map(|user_base| LdapConfig {
            urls: self.ldap_url,
            reader,
            group_base: self.ldap_group_base.unwrap_or_else(|| user_base.clone()),
            user_base,
            name_attribute: self.ldap_name_attribute,
            user_filter: self.ldap_user_filter,
            group_filter: self.ldap_group_filter,
        });
        let oidc = self.oidc_issuer.map(|issuer| OidcConfig {
            registration: Registration { issuer, client_id: self.oidc_client_id, scope: self.oidc_scope },
            audiences: self.oidc_audience,
            name_claim: self.oidc_name_claim,
            groups_claim: self.oidc_groups_claim,
            key_lifetime: check_interval,
        });
        Ok(Directories {
            ldap: ldap.map(Ldap::new).transpose()?,
            oidc: oidc.map(TokenChecker::new).transpose()?,
            takes_all_groups_from_ldap: self.oidc_groups_from_ldap,
            lifetime,
            check_interval,
        })
    }
}
