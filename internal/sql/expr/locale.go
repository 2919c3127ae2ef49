package expr

import (
	"slices"
	"strings"
)

// numberStyle is how FORMAT writes a number in some of MySQL 8.4's locales.
type numberStyle struct {
	separator, point string
	group            int // the digits in each group but the last, which has three
	locales          string
}

// numberStyles begins with that of en_US. For bg_BG, MySQL has a NUL in place of the space.
var numberStyles = []numberStyle{
	{",", ".", 3, `en_US en_GB en_AU en_CA en_NZ en_PH en_ZA en_ZW ja_JP gu_IN he_IL hi_IN ko_KR ms_MY th_TH ur_PK zh_CN zh_HK zh_TW
		ar_AE ar_BH ar_DZ ar_EG ar_IN ar_IQ ar_JO ar_KW ar_LB ar_LY ar_MA ar_OM ar_QA ar_SD ar_SY ar_TN ar_YE
		es_DO es_GT es_HN es_MX es_NI es_PA es_PE es_PR es_SV es_US`},
	{",", ".", 2, "en_IN ta_IN te_IN"},
	{".", ",", 3, `be_BY da_DK de_BE de_DE de_LU fo_FO hu_HU id_ID is_IS lt_LT mn_MN nb_NO no_NO ro_RO ru_UA sq_AL tr_TR uk_UA vi_VN
		es_AR es_BO es_CL es_CO es_EC es_ES es_PY es_UY es_VE`},
	{" ", ",", 3, "bg_BG cs_CZ es_CR et_EE fi_FI lv_LV mk_MK ru_RU sk_SK sv_FI sv_SE"},
	{"", ",", 3, "ca_ES de_AT el_GR eu_ES fr_BE fr_CA fr_CH fr_FR fr_LU gl_ES hr_HR it_IT nl_BE nl_NL pl_PL pt_BR pt_PT sl_SI"},
	{"", ".", 3, "ar_SA sr_RS"},
	{"'", ",", 3, "it_CH rm_CH"},
	{"'", ".", 3, "de_CH"},
}

// numberStyleOf warns of a locale that is unknown, and then returns the style of en_US.
func (env *Env) numberStyleOf(locale string) numberStyle {
	const unknownLocale = 1649
	for _, style := range numberStyles {
		if slices.ContainsFunc(strings.Fields(style.locales), func(name string) bool { return strings.EqualFold(name, locale) }) {
			return style
		}
	}
	env.warn(unknownLocale, "Unknown locale: '%.64s'", locale)
	return numberStyles[0]
}
